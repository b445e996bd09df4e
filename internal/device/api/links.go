package api

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/node"
)

func describeLinks(status *schema.Status, device *node.Status) {
	if status.Links = each(device.Links, linkJSON); device.Base {
		status.Base = &schema.Base{Lacking: device.BaseLacks}
	}
	if l := device.LAN; l != nil {
		status.LAN = &schema.LAN{Interface: l.Interface, Addresses: []string{}, IsBase: l.IsBase, Serves: l.Serves, Base: l.Base, Problem: l.Problem}
		for _, ip := range []netip.Addr{l.Address.V4, l.Address.V6} {
			if ip.IsValid() {
				status.LAN.Addresses = append(status.LAN.Addresses, ip.String())
			}
		}
	}
	if device.NoRadio {
		status.Hearing = schema.HearingNoRadio
	}
}

func linkJSON(l node.LinkStatus) schema.Link {
	return schema.Link{
		Device: l.Device, Address: l.Address, Dialled: l.Dialled, LAN: l.LAN, Up: l.Working, Problem: l.Problem, ForMs: l.For.Milliseconds(),
		BitsPerSecond: l.BitsPerSecond, RoundTripMs: l.RoundTrip.Milliseconds(), BehindMs: l.Behind.Milliseconds(),
		NewsToCome: l.NewsToCome, NewsToSend: l.NewsToSend, WantedHere: l.WantedHere, WantedThere: l.WantedThere,
		ReceivedBytes: int64(l.ReceivedBytes), SentBytes: int64(l.SentBytes),
	}
}

// collectLinks labels a link by the address that is dialled, or else by the device that dials. Of two such, the later counts.
func collectLinks(status *schema.Status, gauge func(name, help string, value float64, labels prometheus.Labels)) {
	seen := map[string]bool{}
	for _, l := range slices.Backward(status.Links) {
		name := cmp.Or(map[bool]string{true: l.Address}[l.Dialled], l.Device)
		if seen[name] || !l.Up && slices.ContainsFunc(status.Links, func(other schema.Link) bool { return other.Up && !l.Dialled && other.Device == name }) {
			continue
		}
		seen[name] = true
		labels := prometheus.Labels{"link": name}
		gauge("link_up", "1 if the link to another site works.", map[bool]float64{true: 1}[l.Up], labels)
		gauge("link_behind_seconds", "How long the far end may have had an edit that has not arrived.", float64(l.BehindMs)/1000, labels)
		gauge("link_round_trip_seconds", "The latest round trip.", float64(l.RoundTripMs)/1000, labels)
		gauge("link_news_to_send", "Notices that wait for the link.", float64(l.NewsToSend), labels)
	}
	if status.Base != nil {
		gauge("base_lacking", "Current versions that this base does not hold.", float64(status.Base.Lacking), nil)
	}
}
