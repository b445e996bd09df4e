package core

import (
	"example.com/cairn/internal/core/transport/transfer"
	"example.com/cairn/internal/model/wire"
)

// Carried returns the first 32 bits of the key of the first item that an opened frame has a piece of. It is for the lab's books.
func Carried(messages []byte) (shortKey uint32, ok bool) {
	for kind, payload := range wire.Messages(messages) {
		if key, ok := transfer.ShortKeyOf(kind, payload); ok {
			return key, true
		}
	}
	return 0, false
}
