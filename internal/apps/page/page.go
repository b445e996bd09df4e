// Package page is the responder's page, which every device serves from its own binary.
//
// The page is plain JavaScript modules over the HTTP API, with no build step.
// These play it in Chromium, with screenshots in _artifacts, and check its JSDoc types:
//
//	CAIRN_LONG=1 go test ./internal/apps/page -artifacts
//	npx -p typescript tsc -p internal/apps/page/jsconfig.json
package page

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
)

//go:embed static
var static embed.FS

// policy lets the page load nothing from elsewhere, and makes the browser refuse any text given as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self' data: blob:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Handler serves the page at /, and leaves the paths that are none of its files to notFound.
func Handler(notFound http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		file := "static" + r.URL.Path
		if r.URL.Path == "/" {
			file = path.Join(file, "index.html")
		}
		if _, err := fs.Stat(static, file); err != nil || r.Method != http.MethodGet && r.Method != http.MethodHead {
			notFound(w, r)
			return
		}
		w.Header().Set("Content-Security-Policy", policy)
		http.ServeFileFS(w, r, static, file)
	})
}
