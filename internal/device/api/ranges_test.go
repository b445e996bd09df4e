package api

import (
	"testing"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/testing/knownbug"
)

func TestNoRangeContinuesABodyThatOnlyADrawnNumberNames(t *testing.T) {
	large := item.Commit{Version: 7, Size: 2 * item.MaxBodyBytes}
	drawn, again, small := large, large, item.Commit{Version: 7, Size: 100}
	drawn.Extra, again.Again = drawn.Extra.With(item.TagDrawn, ""), true
	plain := asked{ranges: "bytes=10-19"}
	resumed, matched := plain, plain
	resumed.ifSame, matched.wanted = entityTag(7), tags{sent: true, strong: []item.Version{7}}
	for name, c := range map[string]*item.Commit{"large": &large, "drawn": &drawn, "signed again": &again, "small": &small} {
		for _, a := range []*asked{&plain, &resumed, &matched} {
			if _, _, partial := a.part(c); partial != (c == &large || a == &plain) {
				t.Errorf("%s: %+v gets a part: %v", name, a, partial)
			}
		}
	}
}

// A device whose budget is smaller than the body can read it only in parts.
func TestAnUndatedWritesBodyCanBeReadInGuardedRanges(t *testing.T) {
	undated := item.Commit{Version: 7, Size: 2 * item.MaxBodyBytes}
	undated.Extra = undated.Extra.With(item.TagUndated, "")
	resumed := asked{ranges: "bytes=10-19", ifSame: entityTag(7)}
	judge := knownbug.Always(t, 1341, "^it needs the whole body$")
	if _, _, partial := resumed.part(&undated); !partial {
		judge.Error("it needs the whole body")
	}
}

func TestABodyTagGuardsARangeOfItsOwnBodyAlone(t *testing.T) { // bug 1341
	mine := item.Commit{Version: 7, Size: 2 * item.MaxBodyBytes, Extra: item.Extra("").With(item.TagUndated, "")}
	other := mine
	other.Digest[0]++
	resumed := asked{ranges: "bytes=10-19", ifSame: bodyTag(&mine)}
	if from, to, partial := resumed.part(&mine); !partial || from != 10 || to != 20 {
		t.Errorf("of its own body it gets %d to %d", from, to)
	}
	if _, _, partial := resumed.part(&other); partial {
		t.Error("it gets a range of another body with the same number")
	}
}
