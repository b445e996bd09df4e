package api

import (
	"net/http"

	"github.com/klauspost/compress/gzhttp"
)

// packed compresses a handler's answers for the clients that take that. It is for what has megabytes, and is asked for every few seconds by a phone.
func packed(handle handler) handler {
	return func(w http.ResponseWriter, r request) (err error) {
		gzhttp.GzipHandler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { err = handle(w, r) }))(w, r.Request)
		return err
	}
}
