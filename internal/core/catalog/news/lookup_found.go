package news

import (
	"math"
	"slices"
	"time"

	"example.com/cairn/internal/core/peers/link"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
	"example.com/cairn/internal/model/wire/field"
)

func (n *News) hearFound(now time.Duration, from item.DeviceID, fields field.List, r *wire.Reader) {
	backed, _ := fields.Value(tagBacked)
	servable, _ := fields.Value(tagServable)
	hasBit := func(mask string, at int) bool { return at/8 < len(mask) && mask[at/8]>>(at%8)&1 != 0 }
	value, _ := fields.Value(tagBackers)
	backers, answersOwn := wire.NewReader([]byte(value)), false
	for at := 0; r.More(); at++ {
		token, key, found := uint32(r.Fixed(4)), item.Key(r.Fixed(8)), r.Uint(uint64(item.MaxVersion+1)<<foundBits-1)
		a := finding{from: from, version: item.Version(found >> foundBits), flags: found, followUps: r.Uint(math.MaxUint64)}
		if !r.OK() {
			return
		}
		a.backed, a.servable = found&isSure != 0 || hasBit(backed, at), found&isSure != 0 || hasBit(servable, at)
		if backers.Len() >= 8 {
			a.backer = source(backers.Fixed(8))
		}
		if n.Proven(from) {
			n.pages.proof.hearOf(a.backer, now-2*confirmedFor) // no question waits longer to be passed on
		}
		if o := &n.lookups.owed; found&isHeld != 0 {
			o.list = slices.DeleteFunc(o.list, func(owed owedLookup) bool { return owed == owedLookup{token: token, key: key} })
		}
		if i, mine := n.find(key); mine > a.version && (a.backed || a.backer != 0) {
			n.flood.addAsked(i, n.objectionDue(now), from, false, true)
		} else if mine > 0 && a.backer != 0 {
			n.trace(i, a.version, sources{a.backer: now})
		}
		a.askedAt = n.start.at + time.Duration(token-n.start.token)*tokenStep
		if l := n.lookups.find(key); a.askedAt <= now && l != nil {
			if a.backed && !answersOwn {
				answersOwn = true
				n.hearBacking(a.askedAt, from, fields)
			}
			n.takeFinding(now, l, a)
		}
	}
}

// finding is one entry of an answer.
type finding struct {
	from             item.DeviceID
	askedAt          time.Duration
	version          item.Version
	flags, followUps uint64
	backed, servable bool
	backer           source
}

// hearBacking takes what comes with a level device's word.
func (n *News) hearBacking(askedAt time.Duration, from item.DeviceID, fields field.List) {
	n.start.echoAt = max(n.start.echoAt, askedAt) // it need not greet again to know that it is heard
	value, _ := fields.Value(tagDisplaced)
	if r := wire.NewReader([]byte(value)); r.Len() == 4 {
		n.hearVoucher(from, uint32(r.Fixed(4)), true)
	}
}

func (n *News) takeFinding(now time.Duration, l *lookup, a finding) {
	if a.version > l.highest {
		l.highest, l.holders = a.version, nil
	}
	if a.flags&isHeld != 0 && a.version == l.highest && !slices.Contains(l.holders, a.from) {
		l.holders = append(l.holders, a.from)
	}
	l.displaced = l.displaced || a.flags&isDisplaced != 0
	if a.followUps != 0 && a.followUps != n.followUpsSum(l.key) {
		return // they are on their way, and it is asked again
	}
	if len(l.answers) < link.MaxLinks {
		l.answers[a.from] = max(l.answers[a.from], a.version)
	}
	if a.backer != 0 {
		n.lookups.backer = a.backer
		l.backers = slices.DeleteFunc(l.backers, func(b backer) bool { return b.source == a.backer && b.askedAt <= a.askedAt })
		l.backers = append(l.backers[max(len(l.backers)+1-maxEchoes, 0):], backer{a.backer, a.version, a.askedAt})
	}
	if a.backed {
		l.firstBacked, l.backedAt = min(l.firstBacked, now), max(l.backedAt, a.askedAt)
	}
	if !a.servable {
		return
	}
	l.firstSure, l.sureAt = min(l.firstSure, now), max(l.sureAt, a.askedAt)
	if a.flags&isSure != 0 && a.askedAt > l.confirmedAt && n.mayConfirm(now, a.from) {
		l.confirmedAt, l.tries, n.lookups.checker = a.askedAt, 0, a.from
		if i, mine := n.find(l.key); mine > 0 {
			n.Items.Checked(i)
		}
	}
}
