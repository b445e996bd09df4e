package history

import "time"

// RepeatFor is how long after its first sending a write may be repeated.
const RepeatFor = 24 * time.Hour

// Trust says how good a time is. The better has the higher value.
type Trust uint8

// What a time rests on.
const (
	SetBack   Trust = iota + 1 // nothing that could tell all of it, so the time may be too late by any amount
	OwnClock                   // the owner's wall clock, which may be why the history has forked
	WallClock                  // another device's
	Measured                   // running clocks only
)

// Timing is when a version's write was handed over, in the device time of whoever decides.
type Timing struct {
	At    time.Duration
	Trust Trust
	Blur  time.Duration // how far links may have put it out
	// OnWallClock says that a SetBack time also counts what a wall clock has told, so it may be too early as well.
	OnWallClock bool
}
