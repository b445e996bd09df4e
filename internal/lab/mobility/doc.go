// Package mobility says where each device is at each moment. It reads the
// trace formats of common simulators and GPS loggers, and describes a trace.
//
// # Traces
//
// The format is told from the content. Each file adds its devices, numbered by their ids or else as they appear. A
// device rests before its first position and after its last.
//
//   - BonnMotion: 2D, 3D and DisasterArea, whose status 2 mutes a radio.
//   - ns-2: set X_, set Y_ and setdest; the Tcl is never run.
//   - The ONE: external movement and its path form, without active times.
//   - EMANE: location events; a device stays at each until the next.
//   - GPX: timed track points. A file is one device, unless its tracks overlap in time.
//   - CSV: a header of time,unit,latitude,longitude, in any order, or such as timestamp,id,lat,lon. Degrees are
//     decimal. Times are dates with a time, or seconds. An id that only numbers the rows is refused.
//   - Traccar, Meshtastic: their CSV exports, without rows that are not valid. A range test or packet log gives each
//     sender, and the receiver.
//
// In GPX and CSV, a point is stray if it lies at 0,0, needs over 150 m/s to reach, or is over 30 days from the rest.
// Strays are named by line and left out, unless they make up over a third of the recording.
package mobility
