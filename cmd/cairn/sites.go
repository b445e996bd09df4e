package main

import (
	"fmt"

	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// describeBehind says why a listing may be incomplete.
func describeBehind(otherSites string) string {
	switch otherSites {
	case "":
		return behindWarning
	case schema.OtherSitesTooMany:
		return fmt.Sprintf("This may lack items of other sites, or show older versions of them: over %d are selected, so they come a few at a time, the newest first. Ask again, or choose an owner, a prefix or an area.", core.MaxListedAbroad)
	}
	return "This may lack items of other sites, or show older versions of them: the base is out of reach, or has yet to answer."
}

// describeSite returns a line on what a device's name says of its site, or "".
func describeSite(device string) string {
	switch site := item.SiteOf(device); site {
	case "":
		return ""
	case item.AllSites:
		return "It is a base, so start it with a --copy-budget that has room for every item. Two such bases can take over what the handhelds retire.\n"
	default:
		return fmt.Sprintf("Its home site is %q.\n", site)
	}
}
