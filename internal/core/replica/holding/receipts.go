package holding

import (
	"crypto/hmac"
	"crypto/sha256"
	"time"

	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/store"
)

// Anybody with the radio key can answer an offer in another's name. So a receipt has a tag under a secret of the two devices.
// One without it does not count.

const (
	tagBytes = 6
	// introduceEvery keeps a burst of placements to one introduction.
	introduceEvery = 200 * time.Millisecond
)

// receipts tags this device's receipts, and checks those of others.
type receipts struct {
	*Device
	secrets      map[item.DeviceID][]byte
	introducedAt map[item.DeviceID]time.Duration
}

func loadReceipts(d *Device) *receipts {
	return &receipts{Device: d, secrets: map[item.DeviceID][]byte{}, introducedAt: map[item.DeviceID]time.Duration{}}
}

// meet sees to it that two devices come to share a secret.
func (rs *receipts) meet(id item.DeviceID) {
	if rs.secrets[id] == nil {
		rs.meetAgain(id)
	}
}

func (rs *receipts) meetAgain(id item.DeviceID) {
	if at, has := rs.introducedAt[id]; !has || rs.Now >= at+max(introduceEvery, rs.Host.Patience()) {
		SetBounded(rs.introducedAt, id, rs.Now)
		rs.introduce(id, true)
	}
}

func (rs *receipts) introduce(to item.DeviceID, wantsAnswer bool) {
	w := Message(opIntroduce, to, 0)
	WriteFlag(&w, wantsAnswer)
	rs.Identity.Introduce(&w)
	rs.broadcast(w)
}

func (rs *receipts) hearIntroduction(m *Heard) {
	wantsAnswer := ReadFlag(&m.Reader)
	if peer, secret, ok := rs.Identity.ReadIntroduction(&m.Reader); ok && item.IDOf(peer.Device) == m.From {
		if SetBounded(rs.secrets, m.From, secret); wantsAnswer {
			rs.introduce(m.From, false)
		}
	}
}

// tag returns that of a receipt between this device and another, or nil if they share no secret.
func (rs *receipts) tag(other, to item.DeviceID, token uint64, id VersionID) []byte {
	if rs.secrets[other] == nil {
		return nil
	}
	mac, w := hmac.New(sha256.New, rs.secrets[other]), Message(OpStored, to, token)
	id.Write(&w)
	mac.Write(w)
	return mac.Sum(nil)[:tagBytes]
}

// check takes the rest of a new partner's receipt, and reports whether that device has sent it.
func (rs *receipts) check(m *Heard, id VersionID) bool {
	tag := rs.tag(m.From, rs.Self, m.Token, id)
	good := tag != nil && hmac.Equal(tag, m.Rest())
	if !good {
		rs.meetAgain(m.From) // an introduction may have been lost, or either device replaced
	}
	return good
}

// dropUntagged gives up the partners that the release before has counted with no good tag. A survey finds one that is in reach and has the version.
func (ps *Partners) dropUntagged() {
	clear(ps.shelf.receipts.secrets) // one may be the lost device's
	untagged := loadMarks(ps.Store, "untagged/")
	for _, b := range ps.shelf.Bodies() {
		if untagged.has[ps.idOf(b)] && b.Role != store.Pending {
			ps.Orphan(b)
		}
	}
	for id := range untagged.has {
		untagged.set(id, false)
	}
}
