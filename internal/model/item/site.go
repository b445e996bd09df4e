package item

import "strings"

// AllSites is the site in the name of a base that gives each site only its share of the news.
const AllSites = "all"

// SiteOf returns what follows the last @ in a device's name, or "" if there is none. Enrolment certifies it with the name.
func SiteOf(device string) string {
	if at := strings.LastIndexByte(device, '@'); at > 0 {
		return device[at+1:]
	}
	return ""
}

// IsBase reports whether a device is enrolled for all sites. Only such devices take over backups, and keep what is retired.
func IsBase(device string) bool { return SiteOf(device) == AllSites }

// HomeOf returns a device's home site, or "" if it is at home everywhere.
func HomeOf(device string) string {
	if site := SiteOf(device); site != AllSites {
		return site
	}
	return ""
}

// AtHome reports whether a site gets an owner's news unasked.
func AtHome(owner, site string) bool {
	home := HomeOf(owner)
	return home == "" || home == site
}
