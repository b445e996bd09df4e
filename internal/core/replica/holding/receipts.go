package holding

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"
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

// A keeper may leave direct reach before its receipt has crossed. The owner then asks it from any distance, and it signs
// its answer, since the two may share no secret any more.

// askForReceipts asks the devices that may have stored a write which the news tells of.
func (pl *Placer) askForReceipts(p *Placement) {
	if pl.Now < p.askAfarAt {
		return
	}
	p.askAfarAt = pl.After(min(max((pl.Now-p.askUntil)/2, calmRetry), latestSurvey))
	for _, id := range p.Offered {
		if pl.partners.HeardOfLately(id) {
			w := Message(opAskReceipt, id, p.token)
			VersionID{p.Key, p.body.Version}.Write(&w)
			pl.Send(id, w, pl.Peer(id).Quality < GoodLink)
		}
	}
}

// noteClaimant has a device asked too that claims an own pending write, since a restart forgets who was offered that.
func (pl *Placer) noteClaimant(id VersionID, claimant item.DeviceID) {
	for _, p := range pl.active {
		if p.Motive == ForWrite && (VersionID{p.Key, p.body.Version}) == id && !slices.Contains(p.Offered, claimant) && len(p.Offered) < Volunteers {
			p.Offered, p.askAfarAt = append(p.Offered, claimant), pl.Now
		}
	}
}

func signedReceipt(owner item.DeviceID, token uint64, id VersionID) []byte {
	w := Message(opReceipt, owner, token)
	id.Write(&w)
	return w
}

func (s *Shelf) hearAskReceipt(m *Heard) {
	id := readVersionID(&m.Reader)
	b := s.Find(id)
	onDisk, _ := s.Store.OnDisk(b.Index, b.Version)
	if !m.OK() || !s.current(b) || onDisk.Role != store.Pinned || s.Store.Entry(b.Index).OwnerID != m.From || s.Store.Hung() || s.ReadWhole(b) == nil {
		return
	}
	s.standFast(b)
	w := Message(opReceipt, m.From, m.Token)
	s.Incarnation().Write(&w)
	s.Identity.Attest(&w, signedReceipt(m.From, m.Token, id))
	m.reply(w)
}

func (pl *Placer) hearReceipt(m *Heard) {
	p, in := pl.active[m.Token], readIncarnation(&m.Reader)
	if p == nil || p.Motive != ForWrite || !slices.Contains(p.Offered, m.From) {
		return
	}
	if signer, ok := pl.Identity.ReadAttested(&m.Reader, signedReceipt(pl.Self, m.Token, VersionID{p.Key, p.body.Version})); ok && item.IDOf(signer) == m.From {
		pl.partners.met(m.From, in, false)
		p.Stored(m.From, in.Disk)
	}
}
