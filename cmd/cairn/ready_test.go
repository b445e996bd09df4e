package main

import (
	"strings"
	"testing"

	"example.com/cairn/client"
	"example.com/cairn/internal/device/api/schema"
)

func TestOnlyAllOfAKnownIncidentIsAHundredPercent(t *testing.T) {
	for want, all := range map[string]schema.Incident{
		"100%":    {Items: 1000, GroupItems: 1000},
		"99%":     {Items: 1000, GroupItems: 999},
		"UNKNOWN": {Items: 1000, GroupItems: 1000, Behind: true},
		"no item": {},
	} {
		if said := describeIncident(client.Readiness{Incident: &all}); !strings.Contains(said, want) || strings.Contains(said, "%") != strings.Contains(want, "%") {
			t.Errorf("%+v: %s", all, said)
		}
	}
}
