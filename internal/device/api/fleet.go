package api

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"strconv"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// maxEnrolledBytes has room for the most names, of the greatest length and with every byte escaped.
const maxEnrolledBytes = core.MaxEnrolled * 8 * item.MaxOwnerBytes

func (s *Server) fleet(w http.ResponseWriter, _ request) error {
	fleet := s.device.Fleet()
	w.Header().Set(schema.HeaderTimeMs, strconv.Itoa(schema.NoTime))
	return writeJSON(w, http.StatusOK, schema.Fleet{Devices: each(fleet.Devices, fleetDeviceJSON), Risks: append([]string{}, fleet.Risks...), Usual: fleet.Usual})
}

func fleetDeviceJSON(d core.FleetDevice) schema.FleetDevice {
	device := schema.FleetDevice{Name: d.Name, Self: d.Self, State: d.State.String(), Risks: d.Risks}
	if d.EverHeard {
		device.HeardMs, device.HeardAtLeast = new(d.Ago.Milliseconds()), d.AgoAtLeast
	}
	if d.Release != 0 {
		device.Release = new(d.Release)
	}
	if d.Place.Known {
		device.Place, device.PlaceAgeMs, device.PlaceAgeAtLeast = placeJSON(d.Place), d.PlaceAgo.Milliseconds(), d.PlaceAgoAtLeast
	}
	if d.HasBattery {
		device.BatteryPercent = new(d.Battery)
	}
	if v := d.Vitals; v.Known() {
		device.Vitals = &schema.Vitals{
			AgeMs: d.VitalsAgo.Milliseconds(), AgeAtLeast: d.VitalsNoted, Charging: d.Charging(),
			RoomBytes: v.RoomBytes(), Queued: int(v.Queued), OnlyHere: int(v.OnlyHere),
		}
	}
	return device
}

func (s *Server) setEnrolled(w http.ResponseWriter, r request) error {
	text, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxEnrolledBytes))
	var enrolled schema.Enrolled
	if err = errors.Join(err, json.Unmarshal(text, &enrolled)); err != nil {
		return badRequest(`The body must be JSON of at most %d bytes, with "incident_id" and the names in "devices".`, maxEnrolledBytes)
	}
	if ours := s.device.Identity().IncidentID; enrolled.IncidentID != ours {
		return badRequest("The list is not of this device's incident, whose ID is %s.", ours)
	}
	if count := len(enrolled.Devices); count == 0 || count > core.MaxEnrolled {
		return badRequest("The list must name 1 to %d devices, and has %d.", core.MaxEnrolled, count)
	}
	for at, name := range enrolled.Devices {
		if err := item.CheckOwner(name); err != nil {
			return badRequest("Name %d of the list is no device's: %v.", at+1, err)
		}
	}
	if err := s.device.SetEnrolled(enrolled.Devices); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
