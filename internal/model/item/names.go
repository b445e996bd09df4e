package item

import (
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// CheckName says why name cannot be an item's name, if it cannot.
func CheckName(name string) error {
	if name == "" {
		return errors.New("the item's name is empty")
	}
	return checkText("the item's name", name, MaxNameBytes)
}

// CheckOwner says why device cannot be a device's name, if it cannot.
func CheckOwner(device string) error {
	switch {
	case device == "":
		return errors.New("the device's name is empty")
	case device == "me":
		return errors.New(`"me" stands for whichever device is asked, so it cannot be a device's name`)
	case device == "." || device == "..":
		return errors.New("a device's name cannot be one or two dots, which a URL would drop")
	case strings.Contains(device, "/"):
		return errors.New("the device's name holds a slash")
	}
	return checkText("the device's name", device, MaxOwnerBytes)
}

// CheckType says why t cannot be a content type, if it cannot. It may be empty.
func CheckType(t string) error {
	return checkText("the content type", t, MaxTypeBytes)
}

func checkText(what, text string, maxBytes int) error {
	switch {
	case len(text) > maxBytes:
		return fmt.Errorf("%s has %d bytes, and the limit is %d", what, len(text), maxBytes)
	case !utf8.ValidString(text):
		return fmt.Errorf("%s is not UTF-8", what)
	case strings.ContainsFunc(text, unicode.IsControl):
		return fmt.Errorf("%s holds a control character", what)
	}
	return nil
}
