package board

import (
	"maps"
	"slices"

	"example.com/cairn/internal/device/api/schema"
	"example.com/cairn/internal/model/item"
)

// Part is what follow-ups keep of one of a name's deleted records.
type Part struct {
	After  item.Version      // versions up to this one were earlier records
	About  item.Version      // what a follow-up to it gives as about=
	Thread []schema.FollowUp // of all those records; only its own count
}

// Parted tells a name's deleted records apart, the latest first. What stands under the name knows where the last few began, and so does a status of its own record.
// Any other follow-up goes by the version that it is about. One that names none is the first record's, or, if that is version 0, of any.
func Parted(thread []schema.FollowUp, standing item.Bounds, boundsOf func(schema.FollowUp) item.Bounds) (parts []Part) {
	said := map[int]item.Version{}
	for i, f := range thread {
		if bounds := boundsOf(f); bounds != nil {
			said[i] = bounds[0]
		}
	}
	starts := slices.AppendSeq(append(standing.Starts(), 0), maps.Values(said))
	slices.Sort(starts)
	starts, end := slices.Compact(starts), item.MaxVersion
	for _, start := range slices.Backward(starts) {
		part, hasOwn := Part{After: start, Thread: slices.Clone(thread)}, false
		for i, f := range thread {
			about, named := aboutOf(f)
			isWithin := about > start && about <= end
			isOwn, isOfAny := isWithin || !named && start == 0, named && about == 0
			if after, says := said[i]; says {
				isOwn, isOfAny = after == start, false
			}
			if hasOwn = hasOwn || isOwn; isOwn && isWithin {
				part.About = max(part.About, about)
			}
			part.Thread[i].Bearing = schema.Bearing{Subject: schema.SubjectCurrent, Counts: isOwn || isOfAny}
		}
		if part.About == 0 && len(starts) > 1 {
			part.About = start + 1
		}
		if end = start; hasOwn || start == 0 && parts == nil {
			parts = append(parts, part)
		}
	}
	return parts
}

func aboutOf(f schema.FollowUp) (_ item.Version, named bool) {
	if f.Item != nil {
		return item.About(f.Item.Type)
	}
	return item.About(f.Queued.Type)
}
