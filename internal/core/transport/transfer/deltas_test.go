package transfer_test

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"example.com/cairn/internal/lab/mobility"
	"example.com/cairn/internal/lab/record"
	"example.com/cairn/internal/lab/scenario"
	"example.com/cairn/internal/lab/simtest"
)

func TestDeltasThatAddUpToMoreThanTheBodyGiveWayToIt(t *testing.T) {
	const backup, bodyBytes, editBytes = 1, 200_000, 90_000
	s := simtest.BeginOnDemand(t, simtest.Row(3, simtest.Together, bodyBytes))
	s.Get(reader, 0)
	s.Place(reader, simtest.Away)
	s.RunFor(15 * time.Second)
	body, random := s.FirstBody(0), rand.NewChaCha8([32]byte{})
	edit := func(size int) {
		t.Helper()
		body = bytes.Clone(body)
		random.Read(body[:size])
		write := s.Edit(owner, 0)
		write.WriteRequest.Body, write.Digest = body, record.DigestOf(body)
		s.Expect(write, record.Saved)
	}
	for range 6 {
		edit(editBytes)
		s.RunFor(5 * time.Second)
	}
	s.Play(backup, scenario.Kill)
	s.RunFor(30 * time.Second)
	s.Place(reader, mobility.Point{X: simtest.Together})
	s.RunFor(3 * time.Second)
	sent := meter(s)
	if edit(5); *sent > 2*bodyBytes {
		t.Errorf("a body of %d bytes took %d on the air", bodyBytes, *sent)
	}
	s.End()
}
