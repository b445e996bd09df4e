package discovery

import (
	"net"
	"net/netip"

	"example.com/cairn/internal/model/wire"
)

// Address is where a device is on one network. Either part may be missing.
// It travels inside the envelope, because anybody can send a recorded packet from an address of their own.
type Address struct{ V4, V6 netip.Addr }

// Everyone is in these groups without joining them, and no router forwards them.
var Everyone = Address{netip.AddrFrom4([4]byte{224, 0, 0, 1}), netip.IPv6LinkLocalAllNodes()}

// part returns the one of ip's family.
func (a *Address) part(ip netip.Addr) *netip.Addr {
	if ip.Is4() {
		return &a.V4
	}
	return &a.V6
}

func isHost(ip netip.Addr) bool {
	return !ip.Is4In6() && (ip.IsGlobalUnicast() || ip.IsLinkLocalUnicast())
}

// Toward returns the part of another address that this one can send to. It is not valid if they have no family in common.
func (a Address) Toward(other Address) netip.Addr {
	switch {
	case a.V4.IsValid() && other.V4.IsValid():
		return other.V4
	case a.V6.IsValid():
		return other.V6
	}
	return netip.Addr{}
}

// Has reports whether ip is one of its parts.
func (a Address) Has(ip netip.Addr) bool { return ip.IsValid() && (ip == a.V4 || ip == a.V6) }

// Append writes the address.
func (a Address) Append(w *wire.Writer) {
	w.Bytes(a.V4.AsSlice())
	w.Bytes(a.V6.AsSlice())
}

// ReadAddress takes what Append wrote. Anything but a single host's address fails r.
func ReadAddress(r *wire.Reader) Address {
	read := func(size int) netip.Addr {
		bytes := r.Bytes(size)
		ip, _ := netip.AddrFromSlice(bytes)
		if len(bytes) > 0 && (len(bytes) != size || !isHost(ip)) {
			r.Fail()
		}
		return ip
	}
	return Address{read(net.IPv4len), read(net.IPv6len)}
}
