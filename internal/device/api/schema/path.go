package schema

import (
	"net/url"
	"strings"
)

const itemsPath = "/v1/items/"

// ItemPath returns an item's path in a form that no HTTP client tidies.
func ItemPath(owner, name string) string {
	return itemsPath + url.PathEscape(owner) + "/" + url.PathEscape(name)
}

// ParseItemPath undoes ItemPath.
func ParseItemPath(path string) (owner, name string, ok bool) {
	plain, err := url.PathUnescape(path)
	owner, name, ok = strings.Cut(strings.TrimPrefix(plain, itemsPath), "/")
	return owner, name, ok && err == nil
}
