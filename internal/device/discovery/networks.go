package discovery

import (
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"example.com/cairn/internal/model/wire"
)

// maxFurther bounds the addresses that a device tells beyond its first of each family.
const maxFurther = 6

// Networks are an interface's addresses, each with the length of its network's prefix.
type Networks []netip.Prefix

// NetworksOf leaves out an address that another host has been found to have.
func NetworksOf(iface *net.Interface) (all Networks) {
	table, _ := syscall.NetlinkRIB(unix.RTM_GETADDR, unix.AF_UNSPEC) // net.Interface.Addrs drops the flags
	rows, _ := syscall.ParseNetlinkMessage(table)
	for _, row := range rows {
		if row.Header.Type != unix.RTM_NEWADDR {
			continue
		}
		var head unix.IfAddrmsg
		if _, err := binary.Decode(row.Data, binary.NativeEndian, &head); err != nil || int(head.Index) != iface.Index || head.Flags&unix.IFA_F_DADFAILED != 0 {
			continue
		}
		var ip netip.Addr
		attributes, _ := syscall.ParseNetlinkRouteAttr(&row)
		for _, a := range attributes {
			if a.Attr.Type == unix.IFA_LOCAL || a.Attr.Type == unix.IFA_ADDRESS && !ip.IsValid() { // the latter may be a tunnel's far end
				ip, _ = netip.AddrFromSlice(a.Value)
			}
		}
		if ip.IsValid() {
			all = append(all, netip.PrefixFrom(ip, int(head.Prefixlen)))
		}
	}
	return all
}

// First returns the first address of each family, but a link-local one only if there is no other.
func (n Networks) First() (a Address) {
	for _, prefix := range n {
		ip := prefix.Addr()
		if part := a.part(ip); !part.IsValid() || part.IsLinkLocalUnicast() && !ip.IsLinkLocalUnicast() {
			*part = ip
		}
	}
	return a
}

// Further returns an address in each network that those of first are not in. A link-local one, which serves on any link, comes first.
func (n Networks) Further(first Address) (further []netip.Addr) {
	for _, prefix := range n {
		switch ip := prefix.Addr(); {
		case !isHost(ip) || prefix.Contains(*first.part(ip)) || slices.ContainsFunc(further, prefix.Contains):
		case ip.IsLinkLocalUnicast():
			further = slices.Insert(further, 0, ip)
		default:
			further = append(further, ip)
		}
	}
	return further[:min(len(further), maxFurther)]
}

// Contain reports whether an address is reached without a router.
func (n Networks) Contain(ip netip.Addr) bool {
	return slices.ContainsFunc(n, func(p netip.Prefix) bool { return p.Contains(ip) })
}

// Has reports whether an address is the interface's own.
func (n Networks) Has(ip netip.Addr) bool {
	return slices.ContainsFunc(n, func(p netip.Prefix) bool { return p.Addr() == ip })
}

// Nearest returns the address of another device on the same link, with a further one in place of each part that is in none of the networks.
func (n Networks) Nearest(first Address, further []netip.Addr) Address {
	for _, ip := range further {
		if part := first.part(ip); (!n.Contain(*part) || n.Has(*part)) && n.Contain(ip) && !n.Has(ip) {
			*part = ip
		}
	}
	return first
}

// AppendFurther writes what Further has returned.
func AppendFurther(w *wire.Writer, further []netip.Addr) {
	w.Uint(uint64(len(further)))
	for _, ip := range further {
		w.Bytes(ip.AsSlice())
	}
}

// ReadFurther takes what AppendFurther wrote. Anything but a single host's address fails r.
func ReadFurther(r *wire.Reader) (further []netip.Addr) {
	for range r.Uint(maxFurther) {
		ip, _ := netip.AddrFromSlice(r.Bytes(net.IPv6len))
		if further = append(further, ip); !isHost(ip) {
			r.Fail()
		}
	}
	return further
}
