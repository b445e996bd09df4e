package api

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// parseKey takes the key of a write that has its name, or makes one, and dates a repeat.
func (s *Server) parseKey(header http.Header, write *core.WriteRequest) error {
	key, err := keyIn(header, schema.HeaderIdempotency)
	if err != nil {
		return err
	}
	wall := s.device.Wall()
	write.IdempotencyKey, write.RepeatAfter, write.SentOver = key, schema.NodeKeys.Age(key, wall), item.Version(schema.NodeKeys.Over(key))
	if write.Guessed, err = strconv.ParseBool(cmp.Or(header.Get(schema.HeaderRepeatGuessed), "false")); err != nil {
		return badRequest("%s must be true or false.", schema.HeaderRepeatGuessed)
	}
	base := header.Get(schema.HeaderSentOver)
	if write.NoBase = key != "" && base == "" && !schema.NodeKeys.Made(key); base != "" {
		if write.SentOver, err = parseVersion(schema.HeaderSentOver, base); err != nil {
			return err
		}
	}
	if text := header.Get(schema.HeaderRepeatAfter); text != "" {
		ms, err := strconv.ParseUint(text, 10, 64)
		if err != nil || key == "" {
			return badRequest("%s must be a whole number, and come with the first request's Idempotency-Key.", schema.HeaderRepeatAfter)
		}
		ms = min(ms, uint64(schema.MaxRepeatAfter.Milliseconds()))
		write.RepeatAfter = max(write.RepeatAfter, time.Duration(ms)*time.Millisecond)
		if write.Guessed {
			write.RepeatAfter = max(write.RepeatAfter, time.Millisecond)
		}
		write.First = write.RepeatAfter == 0
	}
	if key == "" {
		made := schema.NodeKeys.NewOver(wall, uint64(cmp.Or(write.SentOver, s.device.Tip(write.Name))))
		write.IdempotencyKey, write.First, write.Keyless = schema.WithPrefix(made, s.device.Identity().KeyPrefix()), true, base == ""
	}
	write.Waited, write.Guessed = write.RepeatAfter, write.RepeatAfter > 0 && (write.Guessed || schema.NodeKeys.Made(key))
	if write.Guessed {
		write.SentWall = schema.MadeAt(key)
	}
	return nil
}

// keyIn takes a key as a structured field's string, which is how the IETF's draft writes it, or bare.
func keyIn(header http.Header, name string) (string, error) {
	key := header.Get(name)
	if len(key) > 2 && key[0] == '"' && key[len(key)-1] == '"' {
		key = strings.NewReplacer(`\"`, `"`, `\\`, `\`).Replace(key[1 : len(key)-1])
	}
	if len(key) > schema.MaxKeyBytes || !utf8.ValidString(key) || key == `""` || len(header.Values(name)) > 1 {
		return "", badRequest("A write takes one %s, which is UTF-8 of 1 to %d bytes.", name, schema.MaxKeyBytes)
	}
	return key, nil
}

// hasKey reports whether the client has chosen the key.
func (r request) hasKey() bool { return r.Header.Get(schema.HeaderIdempotency) != "" }
