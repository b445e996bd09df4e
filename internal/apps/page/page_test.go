package page_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"example.com/cairn/internal/apps/page"
)

func TestHandlerServesOnlyThePagesFiles(t *testing.T) {
	for request, want := range map[string]string{
		"GET /": "text/html", "GET /app.js": "text/javascript", "HEAD /style.css": "text/css",
		"GET /missing": "", "GET /../page.go": "", "POST /": "",
	} {
		method, path, _ := strings.Cut(request, " ")
		got := httptest.NewRecorder()
		page.Handler(http.NotFound).ServeHTTP(got, httptest.NewRequest(method, path, nil))
		served := strings.HasPrefix(got.Header().Get("Content-Type"), want) && strings.Contains(got.Header().Get("Content-Security-Policy"), "default-src 'none'")
		if want == "" && got.Code != http.StatusNotFound || want != "" && !served {
			t.Errorf("%s: %d with %v", request, got.Code, got.Header())
		}
	}
}
