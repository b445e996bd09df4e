package fleet

import (
	"fmt"
	"time"

	"example.com/cairn/internal/core/peers/presence"
)

// State is a kind of risk. They run from the worst to none.
type State uint8

// The states.
const (
	Silent  State = iota // its neighbours miss it
	Twin                 // two devices have its name
	Low                  // its battery
	Disk                 // stores nothing
	Waiting              // writes in its outbox
	Exposed              // saved versions rest on it alone
	Unheard              // ever, since this device started, or since a link went down
	Away                 // word of it has stopped, and nobody misses it
	Off                  // it said so
	Unknown              // it is heard of, but not its state
	Watch                // something less
	Revoked
	StoodDown
	Well
)

func (s State) String() string {
	return [...]string{"silent", "twin", "low-battery", "disk", "waiting", "only-copy", "unheard", "away", "off", "unknown", "watch", "revoked", "stood-down", "well"}[s]
}

const (
	// vitalsLag is how much older than the word of a device its vitals may be, since any of its frames counts as word.
	vitalsLag = 2 * time.Minute
	// lowPercent stands in for the word of a device that tells only its charge.
	lowPercent = 10
)

type risk struct {
	state    State
	sentence string
}

// tellsItsState reports whether a device's vitals are about as fresh as the word of it.
func (d *Device) tellsItsState() bool {
	return d.Vitals.Known() && d.VitalsAgo <= d.Ago+vitalsLag && !(d.Heard && d.VitalsNoted)
}

// mayBeBack reports whether the last word of a device that is stood down may be later than that order. Its crew may then be at work.
// Old word is repeated without vitals, so those from before a restart count if they are of its time.
func (d *Device) mayBeBack() bool {
	known := d.tellsItsState() || d.Vitals.Known() && (d.VitalsAgo-d.Ago).Abs() <= vitalsLag
	return d.StoodDownBy != 0 && d.EverHeard && (!known || d.Vitals.Dismissed >= d.StoodDownBy)
}

// hasGoneHome says whether standing down explains a device's silence. It never explains a sudden one.
func (d *Device) hasGoneHome() bool {
	return d.StoodDownBy != 0 && !d.Self && !d.mayBeBack() &&
		(d.Vitals.Signs&presence.Stopping != 0 || d.Silence != presence.Missed && (!d.Heard || d.Silence != 0))
}

// risksOfWord judges whether a device is still heard of.
func (d *Device) risksOfWord() []risk {
	switch {
	case d.Revoked:
		return []risk{{Revoked, "It is revoked, and no replacement has been heard of."}}
	case d.hasGoneHome():
		return []risk{{StoodDown, "The office has stood it down."}}
	case !d.EverHeard:
		return []risk{{Unheard, "It has never been heard of here."}}
	case d.tellsItsState() && d.Vitals.Signs&presence.Stopping != 0:
		return []risk{{Off, "It was switched off."}}
	case d.Silence == presence.Missed:
		return []risk{{Silent, "It fell silent all at once, close to others that went on hearing each other. It may be dead, or cut off."}}
	case d.Silence == presence.Quiet:
		return []risk{{Away, "Word of it has stopped, but no device near it has reported it missing. It may have gone out of reach."}}
	case !d.Heard:
		return []risk{{Unheard, "It has not been heard of since this device started."}}
	case d.Silence == presence.BeyondLink:
		return []risk{{Unheard, "Word of it came over a link, and no longer gets through."}}
	case !d.tellsItsState():
		return []risk{{Unknown, "Its present state is unknown, as is usual for a minute after a start. If that lasts, it is barely in range, or it or the devices between run an earlier release."}}
	}
	return nil
}

// risksOfState judges what a device last said of itself, however long ago that was.
func (d *Device) risksOfState(latest int) (risks []risk) {
	v := d.Vitals
	add := func(holds bool, state State, format string, args ...any) {
		if holds && d.Revoked { // nobody can act on it any more
			state = Revoked
		} else if holds && d.hasGoneHome() && state != Waiting && state != Exposed { // those it has taken along
			state = StoodDown
		}
		if holds {
			risks = append(risks, risk{state, fmt.Sprintf(format, args...)})
		}
	}
	has := func(sign presence.Signs) bool { return v.Signs&sign != 0 }
	add(has(presence.Twinned), Twin, "Two running devices have this name, so neither saves anything. Switch one of them off.")
	add(has(presence.LowBattery) || !d.tellsItsState() && d.HasBattery && d.Battery <= lowPercent, Low, "Its battery is low.")
	add(has(presence.BadDisk), Disk, "Its disk is full, failing or only memory, so it keeps nothing for others.")
	add(v.Queued > 0, Waiting, "Writes in its outbox, which may be on it alone: %d.", v.Queued)
	add(v.OnlyHere > 0, Exposed, "Saved versions that no other device is known to keep: %d.", v.OnlyHere)
	add(d.mayBeBack() && (!d.Heard || d.Silence == presence.Quiet), Watch, "It may have been at work since the office stood it down. If it has gone home, stand it down again.")
	add(d.LostDisk && !has(presence.Twinned), Watch, "It has lately come back with an empty or an old disk.")
	add(v.Known() && v.RoomBytes() == 0, Watch, "It has next to no room for more backups.")
	add(d.Release != 0 && d.Release < latest, Watch, "It runs release %d, and others run %d.", d.Release, latest)
	return risks
}
