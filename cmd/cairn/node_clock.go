//go:build linux

package main

import "os"

// clockStopsWhenOff reports whether the machine lacks a real-time clock. Such boards
// usually resume from the time of their shutdown, which would pass for a short stop.
func clockStopsWhenOff() bool {
	_, err := os.Stat("/sys/class/rtc/rtc0")
	return err != nil
}
