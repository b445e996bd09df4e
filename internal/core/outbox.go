package core

import (
	"example.com/cairn/internal/custody"
	"example.com/cairn/internal/store"
)

// Signed says what this disk last signed under an idempotency key.
func (n *Node) Signed(idempotencyKey string) custody.Signing { return n.keeper.Signed(idempotencyKey) }

// Guessed grows at each start, by how far the time switched off rests on the wall clock.
func (n *Node) Guessed() store.Guess { return n.store.Guessed() }
