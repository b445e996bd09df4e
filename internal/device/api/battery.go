package api

import (
	"net/http"
	"strconv"
	"time"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
)

func (s *Server) tellBattery(w http.ResponseWriter, r request) (err error) {
	b := core.NoBattery
	if r.query.Has("percent") {
		if b.Percent, err = strconv.Atoi(r.query.Get("percent")); err != nil || b.Percent < 0 || b.Percent > 100 {
			return badRequest("percent must be a whole number from 0 to 100.")
		}
	}
	if r.query.Has("left") {
		if b.Left, err = time.ParseDuration(r.query.Get("left")); err != nil || b.Left < 0 || b.Left > core.MaxBatteryLeft {
			return badRequest("left must be a time from 0 to %v, such as 10m.", core.MaxBatteryLeft)
		}
	}
	if b == core.NoBattery {
		return badRequest("Give the charge with percent=, the time that it will last with left=, or both.")
	}
	if b.Charging, err = r.flag("charging"); err != nil {
		return err
	}
	s.device.TellBattery(&b)
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (s *Server) forgetBattery(w http.ResponseWriter, _ request) error {
	s.device.TellBattery(nil)
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func batteryJSON(b core.Battery, low bool) *schema.Battery {
	if b == core.NoBattery {
		return nil
	}
	battery := &schema.Battery{Charging: b.Charging, Low: low}
	if b.Percent >= 0 {
		battery.Percent = &b.Percent
	}
	if b.Left >= 0 {
		battery.LeftMs = new(b.Left.Milliseconds())
	}
	return battery
}
