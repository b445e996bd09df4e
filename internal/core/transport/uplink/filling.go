package uplink

import (
	"math/bits"
	"slices"
	"time"
)

// A device with an empty disk is owed the whole catalog by each of its far ends, and its sites are in doubt until no link is behind.
// So each link begins at another eighth of the keys, and one that only repeats what others have brought compares the catalogs again.
// Then the links share the work, and none waits for the slowest. What is lacking is a few ranges of keys, so comparing is cheap.

const (
	// repeatedNotices in a row show that another link has been there first.
	repeatedNotices = 16
	// againEvery bounds the time that goes on sorting keys.
	againEvery = 10 * time.Second
)

// filling follows a backlog that a comparison has left, until it has been worked off in both directions.
type filling struct {
	underWay bool
	repeated int // notices that were no news, since the last that was
	againAt  time.Duration
	left     bool // the comparison has left ranges to offers. Another would only begin those anew
}

// firstPart spreads the links evenly over the keys, however many there are.
func (u *Uplinks) firstPart(l *link) int {
	return int(bits.Reverse8(uint8(slices.Index(u.open, l))) >> (8 - partBits))
}

// reviewFilling follows a far end's word of how long it has owed news.
func (u *Uplinks) reviewFilling(l *link, owed time.Duration) {
	b, f, much := l.backlog, &l.backlog.filling, l.standing.toCome > fewToCome
	if !b.compared || f.left {
		return
	}
	f.underWay = much && owed == longestOwed || f.underWay && (much || b.size() > fewToCome)
	if f.underWay && much && f.repeated >= repeatedNotices && u.now >= f.againAt {
		b.compare.unsent = append(b.compare.unsent, errand{kind: kindAgain})
		u.compareAgain(l)
	}
}

// compareAgain drops the news that is owed, since the comparison finds what is still needed. Both ends may ask for it at once.
func (u *Uplinks) compareAgain(l *link) {
	b := l.backlog
	if !b.compared {
		return
	}
	for p := b.head(dueNews); p != nil; p = b.head(dueNews) {
		b.move(p.index, place{})
	}
	b.compared, b.filling, b.compare.heard = false, filling{underWay: true, againAt: u.now + againEvery}, 0
	u.beginComparison(l)
}
