package api

import (
	"slices"
	"time"

	"example.com/cairn/internal/apps/cot"
	"example.com/cairn/internal/core"
	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// eventStanding is what package cot says of an item, as it does for TAK clients.
type eventStanding struct {
	cot.Word
	overruled bool // it has been edited or deleted since, in another item, or it has lapsed
	disputed  bool // another device says otherwise, and neither had seen the other's word
	ended     bool // it is no alarm: it ends its subject, or is overruled, and not by an emergency that lacks the urgent mark
}

// listStanding is listPages without the overruled events. It takes a subject's items from the very listing that it judges them by.
// Otherwise a word that came between the two would overrule the listed one, and the answer would have neither.
func (s *Server) listStanding(selection core.Selection, wanted func(core.Listed) bool) core.Page {
	page, isJudged := s.listPages(queryOf(selection), wanted), map[string]bool{}
	var standing []core.Listed
	for _, first := range page.Items {
		if subject := schema.EventForAll(first.Name); !isEvent(first) {
			standing = append(standing, first)
		} else if !isJudged[subject] {
			isJudged[subject] = true
			all := s.eventsBeside(subject)
			for i, judged := range s.standingsOf(all) {
				if l := all[i]; !judged.overruled && !l.Deleted && selection.Canonical().Covers(l.Owner, l.Name, l.Place) && wanted(l) {
					standing = append(standing, l)
				}
			}
		}
	}
	page.Items = standing
	return page
}

// describeEvent marks a TAK event that another disagrees with or that is a lost device's, and returns how much older it is than its item.
func (s *Server) describeEvent(own map[string]any, l core.Listed) time.Duration {
	standing := s.standingOf(l)
	if standing.disputed {
		own["cairn_disputed"] = true
	}
	if standing.Revoked {
		own["cairn_revoked"] = true
	}
	return standing.Waited
}

// standingOf returns the zero value for an item that is no TAK event.
func (s *Server) standingOf(l core.Listed) (standing eventStanding) {
	if !isEvent(l) {
		return standing
	}
	others := slices.DeleteFunc(s.eventsBeside(l.Name), func(other core.Listed) bool { return other.Owner == l.Owner && other.Name == l.Name })
	return s.standingsOf(append(others, l))[len(others)]
}

// standingsOf judges all the items of one subject.
func (s *Server) standingsOf(all []core.Listed) (standings []eventStanding) {
	words := each(all, func(l core.Listed) cot.Word { return s.wordOf(l, len(all) > 1) })
	shown, quietAlarm := cot.OnMap(words), map[int]bool{}
	for i, l := range all {
		if words[i].Kind == cot.Emergency && !item.IsUrgent(l.Type) && slices.ContainsFunc(shown, words[i].Is) {
			quietAlarm[i] = true
		}
	}
	for i, own := range words {
		l := all[i]
		isPlacedEnding := own.Kind == cot.Ending && l.Place.Known // as a program's is
		standing := eventStanding{Word: own, disputed: len(shown) > 1 || l.Displaced != 0}
		standing.overruled = isPlacedEnding || !slices.ContainsFunc(shown, own.Is) || own.HasLapsed(l.Age, l.AgeAtLeast)
		hasNoOtherAlarm := len(quietAlarm) == 0 || len(quietAlarm) == 1 && quietAlarm[i]
		standing.ended = (own.Kind == cot.Ending || standing.overruled) && l.Displaced == 0 && hasNoOtherAlarm
		standings = append(standings, standing)
	}
	return standings
}

// eventsBeside lists the items that are named for the same subject, and the deletions that have kept their types.
func (s *Server) eventsBeside(name string) []core.Listed {
	forAll := schema.EventForAll(name)
	return s.listPages(core.Query{Prefix: forAll, WithDeleted: true}, func(l core.Listed) bool {
		return isEvent(l) && schema.EventForAll(l.Name) == forAll && (!l.Deleted || item.MediaType(l.Type) != "")
	}).Items
}

func isEvent(l core.Listed) bool {
	return item.IsEvent(l.Name, l.Type)
}

// wordOf reads a body that is here, unless the catalog says enough.
// That is no read of a client's, which a start or a pause would refuse: a put would then leave standing what its program had been served.
func (s *Server) wordOf(l core.Listed, hasRivals bool) cot.Word {
	word := cot.Listed(l.Owner, l.Name, item.MediaType(l.Type), l.Bytes, uint64(l.Version)).Aged(l.Age+item.SameAsOf(l.Type).Earlier, !l.AgeAtLeast && !l.AgeGuessed)
	if l.Deleted {
		return word.Removed()
	}
	if (hasRivals || !word.IsDescribed()) && l.Held == l.Version && l.Bytes <= cot.MaxStoredBytes {
		if held, _, isHeld := s.device.Export(l.Owner, l.Name); isHeld && held.Version == l.Version {
			if e, err := cot.Parse(held.Body()); err == nil {
				return word.With(e)
			}
		}
	}
	return word
}
