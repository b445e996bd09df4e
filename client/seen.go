package client

import "example.com/cairn/internal/api/schema"

// Seen is what a person has been shown of an item, or has written. A write that carries it gets ErrConditionFailed
// if it would go over anything later. A floor is no such thing: it also rises for a read that nobody is shown.
type Seen = schema.Seen
