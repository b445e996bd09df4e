package custody

import (
	"slices"
	"time"

	"example.com/cairn/internal/item"
	"example.com/cairn/internal/wire"
)

// No device sends a version that it knows is superseded. So an owner that needs a displaced body back signs an envelope
// for it: a commit of the same bytes just above the highest version, which is staged like any write but never saved.

const (
	askBackEvery = 2 * time.Second
	// A holder keeps an envelope staged for this long after it was last asked.
	handBackLapse = 10 * time.Second
	// An envelope's number is at most this far above the highest, and so below that of any later write.
	envelopeNumbers = 1024
)

type handBack struct {
	key    item.Key
	lapses time.Duration
}

// askBack collects the forgotten body, while its holder is in direct reach.
func (k *Keeper) askBack(now time.Duration, u *undo) {
	u.sendAt = now + k.jittered(askBackEvery)
	if peer, _ := findPeer(k.host.Peers(), u.holder); peer.Quality < usableLink || k.host.Twin() || k.collecting(u.key) != nil {
		k.stopCollecting(u)
		return
	}
	if u.envelope == nil {
		c := u.forgotten
		version := u.repeat.Version + 1 + item.Version(k.rand.IntN(envelopeNumbers))
		u.envelope = k.identity.Sign(item.Commit{Name: c.Name, Type: c.Type, Place: c.Place, Version: version, Size: c.Size, Digest: c.Digest, Boot: k.boot})
	}
	w := message(opHandBack, u.holder, 0)
	writeVersion(&w, u.forgotten.Version)
	k.host.Send(u.envelope.Append(w))
	k.host.Collect(u.key, u.envelope.Version, u.holder, false)
}

func (k *Keeper) stopCollecting(u *undo) {
	if u.envelope != nil && k.collecting(u.key) == nil {
		k.host.Abandon(u.key)
	}
}

// handedBack takes a verified version that may be an envelope.
func (k *Keeper) handedBack(now time.Duration, s *item.Sealed) {
	if u := k.undoing(s.Key()); u != nil && u.envelope != nil && s.Digest == u.forgotten.Digest {
		u.latest, u.envelope, u.sendAt = &item.Sealed{Commit: *u.forgotten, Body: s.Body}, nil, now
		k.wakeBy(now)
	}
}

func (k *Keeper) hearHandBack(now time.Duration, r *wire.Reader) {
	version := readVersion(r)
	envelope, _, err := item.ParseHead(r.Rest())
	if !r.OK() || err != nil {
		return
	}
	key := envelope.Key()
	if envelope.Version <= k.highest(key) || k.placing(key) {
		return
	}
	kept := k.bodyOf(key, version)
	if kept == nil || kept.Digest != envelope.Digest || k.identity.VerifyCommit(envelope) != nil {
		return
	}
	if s, err := item.Parse(append(envelope.Append(nil), kept.Body...)); err == nil {
		k.host.Stage(s, nil)
		k.handBacks = append(slices.DeleteFunc(k.handBacks, func(h handBack) bool { return h.key == key }), handBack{key, now + handBackLapse})
	}
}

func (k *Keeper) expireHandBacks(now time.Duration) {
	for ; len(k.handBacks) > 0 && now >= k.handBacks[0].lapses; k.handBacks = k.handBacks[1:] {
		if key := k.handBacks[0].key; !k.placing(key) {
			k.host.Unstage(key)
		}
	}
}

// placing reports whether a write or a backup may have a version of an item staged.
func (k *Keeper) placing(key item.Key) bool { return k.backingUp(key) != nil || k.writing(key) != nil }
