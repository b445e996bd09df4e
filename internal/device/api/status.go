package api

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/identity"
)

func (s *Server) status(w http.ResponseWriter, _ request) error {
	status := s.describeDevice()
	status.Devices = each(s.device.OtherDevices(), deviceJSON)
	w.Header().Set(schema.HeaderTimeMs, strconv.Itoa(schema.NoTime))
	return writeJSON(w, http.StatusOK, status)
}

func deviceJSON(d core.OtherDevice) schema.Device {
	device := schema.Device{Name: d.Name, BatteryLow: d.BatteryLow()}
	if d.Heard {
		device.HeardMs = new(d.Ago.Milliseconds())
	}
	if d.Place.Known {
		device.Place, device.PlaceAgeMs, device.PlaceAgeAtLeast = placeJSON(d.Place), d.PlaceAgo.Milliseconds(), d.PlaceAgoAtLeast
	}
	if d.HasBattery {
		device.BatteryPercent = &d.Battery
	}
	return device
}

func (s *Server) tellPlace(w http.ResponseWriter, r request) error {
	place, err := parsePlace("at", r.query.Get("at"))
	if err != nil {
		return err
	}
	s.device.TellPlace(place)
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *Server) describeDevice() schema.Status {
	device, queued := s.device.Status(), s.outbox.Count()
	status := schema.Status{
		Device: device.Device, Incident: device.Incident, IncidentID: s.device.Identity().IncidentID, Policy: device.Policy,
		Place: placeJSON(device.Place), Hearing: schema.HearingNothing, Level: device.Level, Behind: device.Behind,
		Group: append([]string{}, device.Group...), Neighbours: each(device.Neighbours, neighbourJSON), Strangers: device.Strangers,
		Storage: schema.Storage{
			Items: device.Items, Copies: device.Copies, Backups: device.Backups, Queued: queued.Waiting + queued.Refused,
			UsedBytes: device.UsedBytes, BudgetBytes: device.BudgetBytes,
		},
		Airtime: noAirtime(), Counters: withZeros(device.Counters), BitsPerSecond: device.BitsPerSecond,
		Battery: batteryJSON(device.Battery, device.BatteryLow), AtRisk: schema.AtRisk{Device: schema.Amount(device.OnlyHere), Group: schema.Amount(device.OnlyInGroup)},
		Unsettled: append([]string{}, device.Unsettled...),
		Risks:     append([]string{}, device.Risks...), Displaced: each(device.Displaced, itemJSON), Revoked: each(device.Revoked, revokedJSON),
		Retirement: retirementJSON(device.Retirement), AtRest: atRestJSON(device.Retirement.AtRest),
		Releases: schema.Releases{Own: device.Releases.Own, Latest: device.Releases.Latest, Behind: append([]string{}, device.Releases.Behind...)},
	}
	for purpose, airtime := range device.Airtime {
		status.Airtime[purpose] = airtime.Seconds()
	}
	if slices.ContainsFunc(device.Neighbours, func(n core.Neighbour) bool { return !n.OneWay }) {
		status.Hearing = schema.HearingNeighbours
	} else if len(device.Neighbours) > 0 {
		status.Hearing = schema.HearingOneWay
	} else if device.WrongKey {
		status.Hearing = schema.HearingWrongKey
	}
	describeLinks(&status, &device)
	if queued.Waiting > 0 {
		status.Risks = append(status.Risks, fmt.Sprintf("Writes that wait in the outbox, and may be on this device only: %d.", queued.Waiting))
	}
	if queued.Refused > 0 {
		status.Risks = append(status.Risks, fmt.Sprintf("Writes in the outbox that cannot be saved and need a person's look: %d.", queued.Refused))
	}
	return status
}

func revokedJSON(r identity.Revoked) schema.Revoked {
	return schema.Revoked{Device: r.Device, Generation: r.Generation}
}

func neighbourJSON(n core.Neighbour) schema.Neighbour {
	neighbour := schema.Neighbour{
		Name: n.Name, Member: n.Member, AgeMs: n.Age.Milliseconds(), Quality: n.Quality, OneWay: n.OneWay, UpShare: n.UpShare, Lasts: n.Lasts, Place: placeJSON(n.Place),
	}
	if n.HasFix {
		neighbour.Movement = &schema.Movement{DistanceM: n.DistanceM, RelativeSpeed: n.RelativeSpeed, SpatialDependence: n.SpatialDependence}
	}
	return neighbour
}
