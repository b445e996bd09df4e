package search

import (
	"testing"

	"example.com/cairn/internal/testing/longtest"
)

// Bug 3381. A van is deaf for its first seconds, so one far end vouches for it. Its neighbours answer while it waits for the other.
func TestAStartBetweenTwoLinksGetsTheNewsOfALateEcho(t *testing.T) {
	longtest.Slow(t)
	expectNoFailure(t, Search{First: 620045, Seeds: 1, Sites: true, Retire: true})
}
