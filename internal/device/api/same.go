package api

import (
	"net/http"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// parseSameAs marks a write that says which version it repeats.
func parseSameAs(header http.Header, write *core.WriteRequest) error {
	text := header.Get(schema.HeaderSameAs)
	if text == "" {
		return nil
	}
	same, err := schema.ParseSameAs(text)
	if err != nil {
		return badRequest("%s %v.", schema.HeaderSameAs, err)
	}
	write.Type = item.MarkSame(write.Type, item.SameAs{
		Version: item.Version(same.Version), Earlier: time.Duration(same.EarlierMs) * time.Millisecond, Restored: header.Get(schema.HeaderAge) != "",
	})
	return nil
}

func sameAsJSON(storedType string) *schema.SameAs {
	same := item.SameAsOf(storedType)
	if same.Version == 0 {
		return nil
	}
	return &schema.SameAs{Version: uint64(same.Version), EarlierMs: same.Earlier.Milliseconds()}
}

func earlierGuess(storedType string) schema.Guess {
	guess := store.Guess(item.SameAsOf(storedType).Guess)
	return schema.Guess{Amount: int64(guess), Guessed: guess.OnWallClock(), AtLeast: guess.AtLeast()}
}

func describeSameAs(header http.Header, storedType string) {
	if same := sameAsJSON(storedType); same != nil {
		header.Set(schema.HeaderSameAs, same.String())
	}
}

func sinceAboutMs(storedType string) *int64 {
	if since, measured := item.SinceAbout(storedType); measured {
		return new(since.Milliseconds())
	}
	return nil
}
