package announce

import (
	"math"
	"net/netip"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/lan"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/model/wire"
)

// message is an announcement. Its size says nothing of the base but its addresses. A later release may add to its end.
type message struct {
	lan.Member
	run       uint32
	address   discovery.Address
	port      uint16
	lan.State // 68afbae6 says neither this, nor what follows
	further   []netip.Addr
}

const (
	isFull = 1 << iota
	hasAllSites
)

func (m message) encode() []byte {
	var w wire.Writer
	w.Fixed(uint64(m.ID), 4)
	w.Fixed(uint64(m.BudgetBytes), 8)
	w.Fixed(uint64(m.run), 4)
	m.address.Append(&w)
	w.Fixed(uint64(m.port), 2)
	w.Fixed(uint64(m.RevokedKeys), 2)
	var flags byte
	if m.Full {
		flags |= isFull
	}
	if m.AllSites {
		flags |= hasAllSites
	}
	w.Byte(flags)
	discovery.AppendFurther(&w, m.further)
	return w
}

func decode(bytes []byte) (m message, ok bool) {
	r := wire.NewReader(bytes)
	m.ID, m.BudgetBytes = item.DeviceID(r.Fixed(4)), int64(r.Fixed(8)&math.MaxInt64)
	m.run, m.address, m.port = uint32(r.Fixed(4)), discovery.ReadAddress(&r), uint16(r.Fixed(2))
	if r.More() {
		keys, flags := r.Fixed(2), r.Byte()
		m.State, m.further = lan.State{RevokedKeys: int(keys), Full: flags&isFull != 0, AllSites: flags&hasAllSites != 0}, discovery.ReadFurther(&r)
	}
	return m, r.OK() && m.port != 0 && m.address != discovery.Address{}
}

// base says how a device in some networks on an interface would dial it. That is not valid if they have no family in common.
func (m message) base(from discovery.Networks, iface string) lan.Base {
	at := from.Nearest(m.address, m.further)
	ip := from.First().Toward(at)
	if !from.Contain(ip) && from.Contain(at.V6) {
		ip = at.V6
	}
	if ip.IsLinkLocalUnicast() {
		ip = ip.WithZone(iface)
	}
	return lan.Base{Member: m.Member, Run: m.run, At: netip.AddrPortFrom(ip, m.port)}
}
