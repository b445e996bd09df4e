package cot

import (
	"slices"
	"testing"
	"time"
)

// The types are as 8756eff2 made them. A medic has said SAFE at ada, and FALLEN at bo a second later, beyond a split.
// Then nobody has written over that, or a chief, or a program. In that release only bo's item stood, however the ages were known.
func TestItemsOfTheLastReleaseStillReplaceWhatTheyDid(t *testing.T) {
	safe := Listed("ada", "tak/route", "application/cot+xml;t=mywpiww0;w=m.JvcXk.cUpA-.Ccea9!.;o=0.0.0", 100, 1).Aged(time.Second, false)
	for _, contentType := range []string{
		"application/cot+xml;t=mywpixns;w=m.J2e3t.yIX1B.Ccea9!.;o=0.0.0",
		"application/cot+xml;t=mywpiyfk;w=m.zENa7.yIX1B.j7QUh!.;o=0.0.0;p=Ccea9vW.mywpixns.0.0.0",
		"application/cot+xml;t=mywpiz7c;saw=mQU6_.yIX1B..Ccea9vW.mywpixns.0.0.0",
	} {
		stored := Listed("bo", "tak/route", contentType, 100, 1).Aged(0, false)
		if standing := Standing([]Word{safe, stored}); len(standing) != 1 || !standing[0].Is(stored) || stored.whole && stored.Type() != contentType {
			t.Errorf("beside %s there stand %+v", contentType, standing)
		}

		// Nor does SAFE come back if this release edits bo's word before the merge, for a phone or for a program.
		at, all := time.Unix(1_800_000_060, 0), func(Word) bool { return true }
		e := New("route", "b-m-p-s-m", at)
		edit := WordOf(e, "bo", "chief").MadeAt(at, at).AsLatest().InFreeItem([]Word{stored}, all, nil).Replacing([]Word{stored}, all)
		name, restType := stored.RestAside([]Word{stored})
		put := Listed("bo", "tak/route", Stamp(e, "bo", "tak/route", "application/cot+xml", []Word{stored}, false), 100, 2).With(e)
		for _, after := range [][]Word{
			{edit, safe, stored},
			{put, safe, Listed("bo", name, restType, 0, 1).Aged(0, false).Removed()},
		} {
			if standing := Standing(after); edit.sharesItemWith(stored) || !slices.EqualFunc(standing, after[:1], Word.Is) {
				t.Errorf("after an edit of %s there stand %+v", contentType, standing)
			}
		}
	}
}
