package announce

import (
	"net/netip"
	"reflect"
	"testing"

	"example.com/cairn/internal/device/discovery"
	"example.com/cairn/internal/device/lan"
)

var (
	both   = discovery.Address{V4: netip.MustParseAddr("10.6.0.1"), V6: netip.MustParseAddr("fe80::1")}
	sample = message{lan.Member{ID: 7, BudgetBytes: 200e9}, 9, both, Port, lan.State{}, nil}
)

func listener(own ...string) (s *Station, heard *[]lan.Base, dropped *int) {
	heard, dropped = new([]lan.Base), new(int)
	s = New(Config{Interface: "eth0", Heard: func(b lan.Base, _ lan.State) { *heard = append(*heard, b) }, Dropped: func() { *dropped++ }})
	for _, prefix := range own {
		s.networks = append(s.networks, netip.MustParsePrefix(prefix))
	}
	return s, heard, dropped
}

func TestABaseIsDialledInAFamilyThatBothHave(t *testing.T) {
	for want, own := range map[string]string{"10.6.0.1:7441": "10.6.0.2/24", "[fe80::1%eth0]:7441": "fe80::2/64"} {
		s, heard, _ := listener(own)
		s.hear(s.seal.Close(append(sample.encode(), "a later release's"...)), 0)
		if base := (lan.Base{Member: sample.Member, Run: 9, At: netip.MustParseAddrPort(want)}); len(*heard) != 1 || (*heard)[0] != base {
			t.Errorf("got %+v, want %+v", *heard, base)
		}
	}
}

func TestForgedAndMalformedAnnouncementsAreDroppedAndCounted(t *testing.T) {
	s, heard, dropped := listener("10.6.0.1/24", "fe80::1/64")
	sound := s.seal.Close(sample.encode())
	bad := [][]byte{
		sample.encode(),
		discovery.NewSeal([32]byte{1}, purpose).Close(sample.encode()),
		discovery.NewSeal([32]byte{}, "another purpose").Close(sample.encode()),
		s.seal.Close(message{sample.Member, 9, discovery.Everyone, Port, lan.State{}, nil}.encode()),
		s.seal.Close(message{sample.Member, 9, discovery.Address{}, Port, lan.State{}, nil}.encode()),
		s.seal.Close(message{sample.Member, 9, both, 0, lan.State{}, nil}.encode()),
	}
	for at := range sound {
		changed := append([]byte{}, sound...)
		changed[at] ^= 1
		bad = append(bad, changed, sound[:at])
	}
	for length := range sample.encode() {
		if length != len(sample.encode())-4 { // where that of 68afbae6 ends
			bad = append(bad, s.seal.Close(sample.encode()[:length]))
		}
	}
	for _, packet := range bad {
		s.hear(packet, 0)
	}
	if len(*heard) != 0 || *dropped != len(bad) {
		t.Errorf("of %d, it has dropped %d and taken %+v", len(bad), *dropped, *heard)
	}
}

func FuzzDecode(f *testing.F) {
	f.Add(sample.encode())
	f.Fuzz(func(t *testing.T, bytes []byte) {
		if m, ok := decode(bytes); ok {
			if again, ok := decode(m.encode()); !ok || !reflect.DeepEqual(again, m) || m.BudgetBytes < 0 {
				t.Errorf("%+v becomes %+v", m, again)
			}
		}
	})
}

func TestAnAnnouncementMayLackItsState(t *testing.T) {
	counted := sample
	counted.State = lan.State{RevokedKeys: 3, Full: true, AllSites: true}
	whole := counted.encode()
	for want, bytes := range map[*message][]byte{&counted: whole, &sample: whole[:len(whole)-4]} {
		if got, ok := decode(bytes); !ok || !reflect.DeepEqual(got, *want) {
			t.Errorf("got %+v, %v, want %+v", got, ok, want)
		}
	}
}

func TestABaseIsDialledAtAnAddressInTheCallersNetwork(t *testing.T) { // bug 3124
	base, _, _ := listener("192.168.7.1/24", "10.6.0.1/24", "fd00:1::1/64", "fe80::1/64")
	m := sample
	m.address = base.networks.First()
	m.further = base.networks.Further(m.address)
	for want, own := range map[string][]string{
		"192.168.7.1:7441":    {"10.6.0.2/24", "192.168.7.2/24"},
		"10.6.0.1:7441":       {"192.168.7.1/24", "10.6.0.2/24"}, // the same fixed address as the base's
		"[fd00:1::1]:7441":    {"10.7.0.2/24", "fd00:1::2/64", "fe80::2/64"},
		"[fe80::1%eth0]:7441": {"10.7.0.2/24", "fd00:2::2/64", "fe80::2/64"},
	} {
		s, heard, _ := listener(own...)
		if s.hear(s.seal.Close(m.encode()), 0); len(*heard) != 1 || (*heard)[0].At.String() != want {
			t.Errorf("from %v: got %+v, want %s", own, *heard, want)
		}
	}
}
