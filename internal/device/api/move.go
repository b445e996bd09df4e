package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/device/node"
	"example.com/cairn/internal/device/outbox"
	"example.com/cairn/internal/model/item"
	"example.com/cairn/internal/storage/archive"
)

const maxHandoverTo = 64

// recordDevice is what the outbox, exports, restoring and handovers ask of a device.
type recordDevice interface {
	archive.Device
	outbox.Host
	outbox.Results
	WithoutBackup() int
	Holdup() core.Holdup
}

func (s *Server) export(w http.ResponseWriter, r request) error {
	queued, order := s.outbox.Count(), exportOrder(s.device.Status())
	order.Queued = queued.Waiting + queued.Refused
	order.Prefix, order.Owner = s.filter(r)
	w.Header().Set("Content-Type", archive.MediaType)
	w.Header().Set("Content-Disposition", `attachment; filename="items.cairn"`)
	// Otherwise it fails only if the client has gone, and the file then lacks its end.
	if err := archive.Export(w, s.device, order); errors.Is(err, archive.ErrNoMatch) {
		w.Header().Del("Content-Disposition")
		return refuse(http.StatusNotFound, schema.NotFound, "This device knows of no item or deletion with that prefix and owner.").because("no-match")
	}
	return nil
}

// exportOrder leaves out the links on a LAN, which end whenever a crew leaves camp.
func exportOrder(status node.Status) archive.Order {
	order := archive.Order{Displaced: len(status.Displaced)}
	for _, l := range status.Links {
		works := func(other node.LinkStatus) bool { return other.Working && other.Device == l.Device }
		if !l.LAN && !slices.ContainsFunc(status.Links, works) {
			order.LinksDown = append(order.LinksDown, cmp.Or(l.Device, l.Address))
		}
	}
	return order
}

func (s *Server) importFile(w http.ResponseWriter, r request) error {
	imported, err := archive.Import(r.Body, s.device)
	if err != nil {
		return badRequest("Stopped because %v.", err)
	}
	return writeJSON(w, http.StatusOK, imported)
}

func (s *Server) handover(w http.ResponseWriter, r request) error {
	if len(r.query["to"]) > maxHandoverTo {
		return badRequest("A handover goes to at most %d devices.", maxHandoverTo)
	}
	var to []item.DeviceID
	for _, name := range r.query["to"] {
		if err := item.CheckOwner(name); err != nil || name == s.device.Identity().Device {
			return badRequest("to must name another device, and %q does not.", name)
		}
		to = append(to, item.IDOf(name))
	}
	// A write in the outbox would go off shift with the device. It is counted first, since it moves from there to the store.
	queued := s.outbox.Count()
	progress, holdup := s.device.Handover(to), s.device.Holdup()
	left := progress.Left + queued.Waiting + queued.Refused
	return writeJSON(w, http.StatusOK, schema.Handover{
		Safe: left == 0, Items: max(progress.Items, left), Left: left, BytesLeft: progress.BytesLeft, Outsiders: progress.Outsiders,
		Missing: append([]string{}, holdup.Missing...), Queued: queued.Waiting, Refused: queued.Refused, Leaving: holdup.Leaving, Full: holdup.Full,
		Unreadable: holdup.Unreadable, Doubted: holdup.Doubted,
	})
}
