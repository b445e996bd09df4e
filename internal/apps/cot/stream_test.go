package cot

import (
	"io"
	"slices"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"pgregory.net/rapid"
)

func text(uid, detail string) string {
	return `<event uid="` + uid + `" type="b-m-p-s-m" time="2027-01-08T12:00:00Z" stale="2027-01-08T12:05:00Z"><point lat="1" lon="2"/><detail>` + detail + `</detail></event>`
}

// uids has "" for each complaint.
func uids(from io.Reader) (got []string) {
	for e, err := range Events(from) {
		if err != nil {
			got = append(got, "")
		} else {
			got = append(got, e.Get("uid"))
		}
	}
	return got
}

const declaration = `<?xml version="1.0" encoding="UTF-8"?>` + "\n"

// Bug 1112.
func TestAnEventThatIsCutAnywhereSpoilsNoOther(t *testing.T) {
	const detail = `<!-- made --><remarks>a &amp; ü</remarks><note><![CDATA[<b>]]></note>`
	for _, head := range []string{"", declaration} {
		whole := head + text("cut", detail)
		for end := len(head) + 1; end < len(whole); end++ {
			got := uids(strings.NewReader(whole[:end] + head + text("sos", detail) + text("next", "")))
			if !slices.Equal(slices.Compact(got), []string{"", "sos", "next"}) {
				t.Errorf("after %q it gives %q", whole[:end], got)
			}
		}
	}
}

func TestWholeEventsAreReadHoweverTheyAreWritten(t *testing.T) {
	forms := []string{
		text("a", ""), declaration + text("a", "") + "\r\n", "\ufeff" + declaration + text("a", ""), `<?xml version="1.0" encoding="US-ASCII"?>` + text("a", ""),
		strings.Replace(text("a", ""), "</event>", "</event\n >", 1), "<!-- hello -->" + text("a", "<eventual/>"),
		text("a", "<remarks><![CDATA["+text("quoted", "")+"]]></remarks>"),
	}
	rapid.Check(t, func(t *rapid.T) {
		sent := rapid.SliceOfN(rapid.SampledFrom(forms), 1, 4).Draw(t, "events")
		var from io.Reader = strings.NewReader(strings.Join(sent, ""))
		if rapid.Bool().Draw(t, "slowly") {
			from = iotest.OneByteReader(from)
		}
		if got := uids(from); !slices.Equal(got, slices.Repeat([]string{"a"}, len(sent))) {
			t.Fatalf("it gives %q", got)
		}
	})
}

func TestAnOpenQuoteHoldsUpNoEventOnAStreamThatStaysOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		from, to := io.Pipe()
		defer to.Close()
		go io.WriteString(to, `<event><detail><![CDATA[cut`+text("sos", ""))
		for e, err := range Events(from) {
			if err == nil && e.Get("uid") == "sos" {
				return
			}
		}
	})
}
