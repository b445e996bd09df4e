package outbox

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/core/write/writing"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/disk/fake"
)

// itsVersion, as a condition, stands for the item's saved version.
const itsVersion = 7

func TestQueuedWritesEndAsTheirConditionsSay(t *testing.T) {
	type writes = []writing.Request
	ifPresent := deletion("d")
	ifPresent.IfPresent = true
	chain := writes{ifAbsent(edit("a")), after("a", edit("b"))}
	for name, c := range map[string]struct {
		was                string
		writes             writes
		published, refused texts
	}{
		"a deletion drops an edit":              {"old", writes{edit("a"), deletion("d")}, texts{"deletion"}, nil},
		"one after the edit does":               {"old", writes{edit("a"), after("a", deletion("d"))}, texts{"deletion"}, nil},
		"one of the version under it does not":  {"old", writes{edit("a"), over(itsVersion, deletion("d"))}, texts{"a"}, texts{"d"}},
		"nor one of a wrong version":            {"old", writes{edit("a"), over(5, deletion("d"))}, texts{"a"}, texts{"d"}},
		"nor one after a stale edit":            {"old", writes{edit("a"), over(itsVersion, edit("b")), after("b", deletion("d"))}, texts{"a"}, texts{"b", "d"}},
		"a new item is dropped":                 {"", writes{edit("a"), deletion("d"), note("other")}, texts{"deletion", "other"}, nil},
		"it counts as present":                  {"", writes{edit("a"), ifPresent}, texts{"deletion"}, nil},
		"it has no version":                     {"", writes{edit("a"), over(5, deletion("d"))}, texts{"a"}, texts{"d"}},
		"it is not absent":                      {"", writes{edit("a"), ifAbsent(deletion("d"))}, texts{"a"}, texts{"d"}},
		"edits of a new item":                   {"", append(chain[:2:2], after("b", edit("c"))), texts{"a", "b", "c"}, nil},
		"edits of one that exists":              {"old", append(chain[:2:2], after("b", edit("c"))), nil, texts{"a", "b", "c"}},
		"the deletion of a new item":            {"", append(chain[:2:2], after("b", deletion("d"))), nil, nil},
		"that of one that may exist elsewhere":  {"", writes{edit("a"), after("a", deletion("d"))}, texts{"deletion"}, nil},
		"that of one that exists":               {"old", append(chain[:2:2], after("b", deletion("d"))), nil, texts{"a", "b", "d"}},
		"an edit that another passed":           {"", writes{edit("a"), edit("b"), after("a", edit("c"))}, texts{"a", "b"}, texts{"c"}},
		"a deletion that an edit did":           {"", writes{edit("a"), edit("b"), after("a", deletion("d"))}, texts{"a", "b"}, texts{"d"}},
		"an edit of an unknown write":           {"", writes{after("removed", edit("b"))}, nil, texts{"b"}},
		"an edit after a deletion of nothing":   {"", writes{ifAbsent(edit("a")), after("a", deletion("d")), after("d", edit("b"))}, texts{"b"}, nil},
		"a deletion that is dated too early":    {"", writes{ifAbsent(edit("a")), after("a", edit("b")), dated(time.Hour, after("b", deletion("d")))}, nil, nil},
		"an unplaced deletion and rival edits":  {"old", writes{note("photo"), over(itsVersion, edit("a")), over(itsVersion, edit("b")), guessed(after("a", deletion("d")))}, texts{"photo", "a"}, texts{"b", "d"}},
		"one with an edit in between":           {"old", writes{over(itsVersion, edit("a")), after("a", edit("b")), guessed(after("a", deletion("d")))}, texts{"a", "b"}, texts{"d"}},
		"one after edits without conditions":    {"old", writes{edit("a"), edit("b"), guessed(after("b", deletion("d")))}, texts{"deletion"}, nil},
		"a second deletion":                     {"old", writes{over(itsVersion, edit("a")), after("a", deletion("d")), after("d", edit("b")), after("b", deletion("e"))}, texts{"deletion", "deletion"}, nil},
		"a follow-up goes after its record":     {"old", writes{note("photo"), edit("a"), urgent(followUp(edit("f"))), edit("b")}, texts{"a", "f", "photo", "b"}, nil},
		"it falls if that is refused":           {"old", writes{note("photo"), ifAbsent(edit("a")), urgent(followUp(edit("f")))}, texts{"photo"}, texts{"a", "f"}},
		"it falls if that is deleted":           {"old", writes{edit("a"), urgent(followUp(edit("f"))), deletion("d")}, texts{"deletion"}, texts{"f"}},
		"its deletion needs no wait for either": {"", writes{edit("a"), followUp(ifAbsent(edit("f"))), edit("b"), followUp(after("f", edit("g"))), of("victims/@ada/evacuated", after("g", deletion("d")))}, texts{"a", "b"}, nil},
	} {
		for _, restart := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", restart ", restart), func(t *testing.T) {
				d := newOwner(t)
				version := d.saved(c.was)
				for _, write := range c.writes {
					if write.IfMatch == itsVersion {
						write.IfMatch = version
					}
					d.queues(write)
				}
				if restart {
					d.restart()
				}
				d.ends(c.published, c.refused...)
			})
		}
	}
}

func TestADeletionWithAKeyThatWasUsedBeforeDropsNothing(t *testing.T) {
	for _, restart := range []bool{false, true} {
		d := newOwner(t)
		d.saved("used")
		d.queues(edit("three people"))
		if got := d.answers(deletion("used")); got.Outcome != writing.KeyReused {
			t.Errorf("it gets %+v", got)
		}
		if restart {
			d.restart()
		}
		d.ends(texts{"three people"})
	}
}

func TestADeletionOfTheVersionThatAWaitingWriteWasSignedAsSucceeds(t *testing.T) {
	d := newOwner(t)
	d.saved("nobody")
	d.queues(edit("two people"))
	for d.linked = true; d.says("victims") != "two people"; d.now += 20 * time.Millisecond {
		d.step(d.neighbour, d.node)
		d.step(d.node, d.neighbour)
	}
	d.linked = false // so its answer is lost
	signed, _, _ := d.neighbour.Export(d.clock(), "ada", "victims")
	if d.queues(over(signed.Version, deletion("deleted"))); d.node.Highest("victims") == signed.Version {
		t.Fatal("the owner knows that the write is saved")
	}
	d.ends(texts{"two people", "deletion"})
}

func TestAWriteThatIsDeletedOrRemovedWhileItWaitsIsNeverSaved(t *testing.T) {
	d := newOwner(t)
	d.queues(edit("wrong"), note("removed"), note("stays"), deletion("deleted"))
	d.discards("removed")
	d.ends(texts{"stays", "deletion"})
}

func TestAWriteCanBeMadeOverADeletionThatHasLeftTheOutboxWithNoVersion(t *testing.T) {
	d := newOwner(t)
	d.queues(ifAbsent(edit("wrong person")), after("wrong person", deletion("first")))
	d.ends(nil)
	d.queues(after("first", edit("right person")))
	d.ends(texts{"right person"})
}

func TestADeletionOverARepeatDropsNoLaterEdit(t *testing.T) {
	d := newOwner(t)
	d.queues(edit("two people"), dated(time.Minute, edit("nobody here")), after("nobody here", deletion("deleted")))
	if d.meet(); d.says("victims") != "two people" || !slices.Contains(d.keys(true), "deleted") {
		t.Errorf("%q were published, and %q refused", d.published, d.keys(true))
	}
}

func TestAWriteThatWasSignedMayBeSavedAndDoesNotBlockItsCorrection(t *testing.T) {
	for name, c := range map[string]struct {
		was        string
		correction writing.Request
		saved      bool
	}{
		"of a new item":       {"", ifAbsent(edit("right")), true},
		"of an edit":          {"old", over(itsVersion, edit("right")), true},
		"of an older version": {"old", over(6, edit("right")), false},
		"as if it were new":   {"old", ifAbsent(edit("right")), false},
	} {
		d := newOwner(t)
		if version := d.saved(c.was); c.correction.IfMatch == itsVersion {
			c.correction.IfMatch = version
		}
		d.queues(edit("wrong"), edit("unsent"))
		d.partsOnce = func() bool { return d.node.Waiting("wrong").MayBeSaved }
		for d.linked = true; d.linked; {
			d.run(time.Millisecond)
		}
		d.run(time.Second)
		if d.restart(); !d.discards("wrong").MayBeSaved || d.discards("unsent").MayBeSaved {
			t.Errorf("the correction %s: the discards do not say which write may be saved", name)
		}
		d.restart()
		d.queues(c.correction)
		if d.meet(); (d.says("victims") == "right") != c.saved || (len(d.List()) == 0) != c.saved {
			t.Errorf("the correction %s: %q were published, and %q refused", name, d.published, d.keys(true))
		}
	}
}

func TestAWriteOverADeletionThatMadeNoVersionPassesNoLaterDeletion(t *testing.T) {
	d := newOwner(t)
	d.queues(ifAbsent(edit("wrong person")), after("wrong person", deletion("first")))
	d.ends(nil)
	d.saved("somebody")
	d.queues(deletion("second"))
	d.meet()
	d.queues(after("first", edit("right person")))
	d.ends(texts{"deletion"}, "right person")
}

func TestTheRepeatOfARefusedFollowUpThatWasRemovedIsNotPublished(t *testing.T) {
	d := newOwner(t)
	d.saved("the Meyers")
	d.queues(edit("the Schulzes"), followUp(edit("evacuated")))
	d.discards("the Schulzes")
	d.restart()
	d.ends(nil, "evacuated")
	d.discards("evacuated")
	d.restart()
	if got := d.answers(followUp(edit("evacuated"))); got.Reason != writing.Superseded {
		t.Errorf("it gets %+v", got)
	}
}

// In the rest the owner is alone, and another item has the turn.

func (d *owner) hasRefused(keys ...string) {
	d.t.Helper()
	if !slices.Equal(d.keys(true), keys) {
		d.t.Errorf("%q are refused, want %q", d.keys(true), keys)
	}
}

func TestADeletionThatHasNotSeenAWaitingEditIsRefusedWithoutItsTurn(t *testing.T) {
	d := newOwner(t)
	d.queues(note("other"), edit("wrong house"), edit("wrong street"), after("wrong house", deletion("stale")))
	d.hasRefused("stale")
	d.queues(after("wrong street", deletion("first")), after("first", edit("anew")), after("anew", edit("three people")))
	d.queues(after("anew", deletion("stale again")), after("three people", deletion("second")))
	d.hasRefused("stale", "stale again")
}

func TestWhatWasMadeOverADiscardedWriteIsRefusedWithoutItsTurn(t *testing.T) {
	d := newOwner(t)
	d.queues(note("other"), edit("12"), after("12", edit("21")), after("21", edit("cellar")), edit("by itself"), followUp(edit("evacuated")))
	d.discards("12")
	d.hasRefused("21", "cellar")
	d.discards("by itself")
	d.queues(after("cellar", edit("late")))
	d.hasRefused("21", "cellar", "evacuated", "late")
}

func TestWhatWasMadeOverADiscardedRepeatWaitsForItsTurn(t *testing.T) {
	d := newOwner(t)
	d.queues(note("other"), dated(time.Minute, edit("12")), after("12", edit("21"))) // a lost disk may have saved it
	d.discards("12")
	d.hasRefused()
}

func TestAQueuedDeletionDropsNoWriteThatItsBaseLacks(t *testing.T) { // bug 1214
	for _, restarts := range []bool{false, true} {
		d := newOwner(t)
		d.saved("not searched")
		held := d.based(deletion("held up"))
		if d.queues(edit("2 trapped"), held); restarts {
			d.restart()
		}
		if d.ends(texts{"2 trapped", "deletion"}); !d.node.List(d.clock(), core.Query{WithDeleted: true}).Items[0].Conflict {
			t.Error("readers are told of no conflict")
		}
	}
}

// Bug 1700. The edit has a lower number than its user has seen, as after a lost disk.
func TestAWriteThatIsJudgedOnlyNowErasesOnlyWhatItsUserHasSeen(t *testing.T) {
	for _, write := range []writing.Request{edit("empty"), deletion("deleted")} {
		for _, write.Keyless = range []bool{false, true} {
			for above, kept := range []bool{false, true} {
				d := newOwner(t)
				edited := d.saved("2 trapped")
				write.Seen = &writing.Seen{Versions: []item.Version{edited + item.Version(above)}, OnlyNow: true}
				d.queues(write)
				d.restart()
				if d.meet(); d.hasConflict() != kept {
					t.Errorf("for %q, keyless %v, it is not %v that both are kept", write.IdempotencyKey, write.Keyless, kept)
				}
			}
		}
	}
}

// Bug 1700.
func TestAWriteThatWasJudgedOnlyThenErasesNoVersionThatTurnsUpLater(t *testing.T) {
	d := newOwner(t)
	read := d.saved("not searched")
	d.saved("2 trapped")
	d.data = fake.NewPool().NewDisk(4)
	d.restart()
	d.run(10 * time.Second)
	write := edit("empty")
	write.Keyless, write.Seen = true, &writing.Seen{Versions: []item.Version{read}, OnlyNow: true}
	d.queues(write)
	if d.meet(); !d.hasConflict() {
		t.Error("readers are told of no conflict")
	}
}

func (d *owner) hasConflict() bool {
	d.linked = true
	d.run(time.Minute)
	return d.node.List(d.clock(), core.Query{WithDeleted: true}).Items[0].Conflict
}
