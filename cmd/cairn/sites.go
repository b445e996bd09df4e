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
		return fmt.Sprintf("This may lack items of other sites, or show older versions of them: over %d are selected. Choose an owner, a prefix or an area.", core.MaxListedAbroad)
	}
	return "This may lack items of other sites, or show older versions of them: the base is out of reach, or has yet to answer."
}

// describeSite returns a line on what a device's name says of its site, or "".
func describeSite(device string) string {
	switch site := item.SiteOf(device); site {
	case "":
		return ""
	case item.AllSites:
		return "It gives each device that links to it only the news of that one's home site, and answers for the rest.\n"
	default:
		return fmt.Sprintf("Its home site is %q.\n", site)
	}
}
