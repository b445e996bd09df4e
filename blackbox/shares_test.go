package blackbox

import (
	"net/http"
	"testing"
)

// writeMany has ada write so many bodies of one size from 150 s on, of which the last are refused for busy air.
func (s *sample) writeMany(bytes, saved, refused int) (writes []*Exchange) {
	s.Items = append(s.Items, Item{Owner: ada, Name: "many", Bytes: bytes})
	for i := range saved + refused {
		x := Exchange{Wait: defaultWait, Version: int64(100 + i)}
		if i >= saved {
			x.Status, x.Error, x.Reason, x.Version = http.StatusServiceUnavailable, "not saved", "channel-busy", 0
		}
		s.put("", 150, len(s.Items)-1, 100+len(s.Exchanges), x)
		s.named[""].Content.Bytes = bytes
		writes = append(writes, s.named[""])
	}
	return writes
}

// refuseEdit has ada refuse a write, long after it has shown that it is level.
func (s *sample) refuseEdit(reason string, wait Millis) {
	s.put("", 150, hazard, 10, Exchange{Status: http.StatusServiceUnavailable, Error: "not saved", Reason: reason, Wait: wait})
}

func TestEdgesOfShares(t *testing.T) {
	refuseAll := func(s *sample, change func(x *Exchange)) {
		for _, x := range s.writeMany(100, 0, 20) {
			change(x)
		}
	}
	checkEdges(t, []edge{
		{"three in four", "few-saved", kept, func(s *sample) { s.writeMany(largeBytes, 75, 25) }},
		{"and no fewer", "few-saved", broken, func(s *sample) { s.writeMany(largeBytes, 74, 26) }},
		{"nine small ones in ten", "class-starved", kept, func(s *sample) { s.writeMany(smallBytes, 90, 10) }},
		{"and no fewer", "class-starved", broken, func(s *sample) { s.writeMany(smallBytes, 89, 11) }},
		{"two large ones in five", "class-starved", kept, func(s *sample) { s.writeMany(largeBytes, 40, 60) }},
		{"and no fewer", "class-starved", broken, func(s *sample) { s.writeMany(largeBytes, 39, 61) }},
		{"nor fewer middling ones", "class-starved", broken, func(s *sample) { s.writeMany(largeBytes, 50, 0); s.writeMany(smallBytes+1, 3, 7) }},
		{"edits do not hide new bodies", "class-starved", broken, func(s *sample) {
			for _, x := range s.writeMany(largeBytes, 50, 10) {
				x.Patch = x.saved()
			}
		}},
		{"unconfirmed is not saved", "few-saved", broken, func(s *sample) {
			refuseAll(s, func(x *Exchange) { x.Status = http.StatusGatewayTimeout })
		}},
		{"no other reason is an excuse", "few-saved", broken, func(s *sample) { refuseAll(s, func(x *Exchange) { x.Reason = "no-room" }) }},
		{"a short wait is", "few-saved", kept, func(s *sample) { refuseAll(s, func(x *Exchange) { x.Wait = 400 }) }},
		{"so is a link that ends", "few-saved", kept, func(s *sample) { s.writeMany(100, 0, 20); s.leave(153, ada) }},
		{"but not after the wait", "few-saved", broken, func(s *sample) { s.writeMany(100, 0, 20); s.leave(157, ada) }},
		{"and so is a crash", "few-saved", kept, func(s *sample) { s.writeMany(100, 0, 20); s.restart(152, ada) }},

		{"a hurried write may run out of time", "falsely-hurried", kept, func(s *sample) { s.refuseEdit("no-time", 400) }},
		{"which is a documented reason", "malformed", kept, func(s *sample) { s.refuseEdit("no-time", 400) }},
		{"so may one behind another", "falsely-hurried", kept, func(s *sample) { s.leaveUnconfirmed(149, hazard); s.refuseEdit("no-time", defaultWait) }},
		{"a starting device is catching up", "falsely-behind", kept, func(s *sample) { s.restart(146, ada); s.refuseEdit("catching-up", 400) }},
	})
}
