package sites

import (
	"time"

	"example.com/cairn/internal/model/item"
)

// With no feed, a catalog may still be only one site's share. That is so on a device that has a home, and on one that has none
// but has been fed, until it has been with a base. A base tells those on its own air, and its far ends with no home, everything.

// shareNote has the site whose share a device with no home has had.
const shareNote = "share"

// shareOf returns the site whose share the catalog may be, or "" if it is not known to be one.
func (s *Sites) shareOf() string {
	if home := item.HomeOf(s.Device); home != "" {
		return home
	}
	return string(s.Store.Note(shareNote))
}

// noteShare leaves out a base, which its own vans tell everything.
func (s *Sites) noteShare(site string) {
	if item.SiteOf(s.Device) == "" && s.shareOf() != site {
		_ = s.Store.SetNote(shareNote, []byte(site)) // only one of hundreds of kilobytes is refused
	}
}

// followBase is called at each tick.
func (s *Sites) followBase(now time.Duration) {
	if s.Fed() || s.shareOf() == "" || !s.Host.HearsBase() {
		s.withBaseFrom = never
		return
	}
	if s.withBaseFrom = min(s.withBaseFrom, now); now > s.withBaseFrom+wordLasts && !s.Host.Behind() {
		s.noteShare("")
	}
}

// reachUnfed is Reach for a device that has no feed.
func (s *Sites) reachUnfed(owner string) Reach {
	if site := s.shareOf(); site == "" || within(owner, site) || s.withBaseFrom != never {
		return Whole
	}
	return Apart
}
