// Package cot reads events of Cursor on Target, and says which of those that devices have stored stand.
// The server for TAK clients and the map both ask it.
package cot

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/beevik/etree"

	"example.com/cairn/internal/device/api/schema"
)

const (
	// MaxBytes bounds what a client sends. What a device adds to it counts only towards MaxStoredBytes.
	MaxBytes       = 200_000
	MaxStoredBytes = MaxBytes + 1000
	// StandsFor is how long a client is told to keep what a person has made. Its own stale time may have passed during a split.
	StandsFor = 24 * time.Hour
	// TimeLayout is the form of an event's times.
	TimeLayout = "2006-01-02T15:04:05.000Z"

	eventEnd = "</event>"
	unknown  = "9999999" // a height or an error
	// everybody is a TAK server's name for all its clients.
	everybody = "All Streaming"
)

// lastMoment is the latest that TimeLayout can say.
var lastMoment = time.Date(9999, 12, 31, 23, 59, 59, 999e6, time.UTC)

// Event is one message of Cursor on Target. All that this package does not know of it is passed on as it came.
type Event struct{ *etree.Element }

// Parse reads one event, and checks what every client needs of it.
func Parse(text []byte) (Event, error) {
	document := etree.NewDocument()
	if err := document.ReadFromBytes(text); err != nil {
		return Event{}, fmt.Errorf("it is not XML in UTF-8: %w", err)
	}
	roots := document.ChildElements()
	if len(roots) != 1 || roots[0].FullTag() != "event" {
		return Event{}, errors.New("it is not one <event>")
	}
	e := Event{roots[0]}
	if e.Get("uid") == "" || e.Type() == "" {
		return Event{}, errors.New("it has no uid or no type")
	}
	for _, name := range []string{"time", "stale"} {
		if at := e.Moment(name); at.Year() < 1970 || at.After(lastMoment) {
			return Event{}, fmt.Errorf("its %s is not a time such as 2027-01-08T12:00:00Z", name)
		}
	}
	if _, err := e.Point(); err != nil {
		return Event{}, fmt.Errorf("its <point> %w", err)
	}
	if bytes.Count(e.Bytes(), []byte(eventEnd)) > 1 {
		return Event{}, errors.New("it has an " + eventEnd + " inside, where a client would take it to end")
	}
	return e, nil
}

// New returns an event without a place that holds for a day.
func New(uid, kind string, at time.Time) Event {
	e := Event{etree.NewElement("event")}
	SetAttrs(e.Element, "version", "2.0", "uid", uid, "type", kind, "how", "m-g")
	e.SetTimes(at, at.Add(StandsFor))
	e.SetPoint(schema.Place{})
	return e
}

// SetAttrs takes names and values in turn.
func SetAttrs(element *etree.Element, pairs ...string) *etree.Element {
	for pair := range slices.Chunk(pairs, 2) {
		element.CreateAttr(pair[0], pair[1])
	}
	return element
}

// Bytes is the event as a stream carries it.
func (e Event) Bytes() []byte {
	buffer := bytes.NewBufferString(`<?xml version="1.0" encoding="UTF-8"?>` + "\n")
	e.WriteTo(buffer, &etree.WriteSettings{CanonicalText: true, CanonicalAttrVal: true}) // which keeps line ends
	return buffer.Bytes()
}

func (e Event) Clone() Event           { return Event{e.Copy()} }
func (e Event) Get(name string) string { return e.SelectAttrValue(name, "") }
func (e Event) Type() string           { return e.Get("type") }

// Find returns an attribute of the first element at a path, or "".
func (e Event) Find(path, attribute string) string {
	if element := e.FindElement(path); element != nil {
		return element.SelectAttrValue(attribute, "")
	}
	return ""
}

func child(parent *etree.Element, tag string) *etree.Element {
	if element := parent.SelectElement(tag); element != nil {
		return element
	}
	return parent.CreateElement(tag)
}

// Detail returns the part of that name, which it adds if there is none.
func (e Event) Detail(tag string) *etree.Element { return child(child(e.Element, "detail"), tag) }

func (e Event) DropDetails(tags ...string) {
	for _, tag := range tags {
		for _, element := range e.FindElements("detail/" + tag) {
			element.Parent().RemoveChild(element)
		}
	}
}

// Moment returns a time attribute to the millisecond, or the zero time.
func (e Event) Moment(name string) time.Time {
	at, _ := time.Parse(time.RFC3339, e.Get(name))
	return at.Truncate(time.Millisecond)
}

func (e Event) SetMoment(name string, at time.Time) {
	if at.After(lastMoment) {
		at = lastMoment
	}
	e.CreateAttr(name, at.UTC().Format(TimeLayout))
}

func (e Event) SetTimes(at, stale time.Time) {
	e.SetMoment("time", at)
	e.SetMoment("start", at)
	e.SetMoment("stale", stale)
}

// Point returns the event's place. In TAK, 0,0 means none.
func (e Event) Point() (schema.Place, error) {
	return schema.ParsePlace(e.Find("point", "lat") + "," + e.Find("point", "lon"))
}

func (e Event) SetPoint(place schema.Place) {
	degrees := func(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }
	SetAttrs(child(e.Element, "point"), "lat", degrees(place.Lat), "lon", degrees(place.Lon), "hae", unknown, "ce", unknown, "le", unknown)
}

func (e Event) IsPing() bool      { return e.Type() == "t-x-c-t" }
func (e Event) IsDeletion() bool  { return e.Type() == "t-x-d-d" }
func (e Event) IsEmergency() bool { return strings.HasPrefix(e.Type(), "b-a-o") }

func (e Event) IsCancellation() bool { return e.Type() == "b-a-o-can" }

// IsMessage holds for chat, deletions, the end of an emergency, and the offers and receipts of packages. They are about no place.
func (e Event) IsMessage() bool {
	return strings.HasPrefix(e.Type(), "b-t-f") || strings.HasPrefix(e.Type(), "b-f-t") || e.IsDeletion() || e.IsCancellation()
}

// IsForServer reports whether it is talk between a client and its server, such as an offer of protobuf.
func (e Event) IsForServer() bool { return strings.HasPrefix(e.Type(), "t-x-") && !e.IsDeletion() }

// IsContact reports whether it is a client's report of itself. Only those say how they can be reached.
func (e Event) IsContact() bool {
	return strings.HasPrefix(e.Type(), "a-") && e.Find("detail/contact", "endpoint") != "" && !e.isPlaced()
}

// isPlaced reports whether it asks to be kept, or names who made it. Libraries call such markers measured too.
func (e Event) isPlaced() bool {
	return slices.ContainsFunc([]string{"archive", "creator", "link[@production_time]"}, func(part string) bool { return e.FindElement("detail/"+part) != nil })
}

// IsTrack reports whether it is a measured position, which is sent again and again and soon means nothing.
func (e Event) IsTrack() bool {
	return e.IsContact() || strings.HasPrefix(e.Type(), "a-") && strings.HasPrefix(e.Get("how"), "m") && !e.isPlaced()
}

// Subject is the uid of the thing that the event makes, changes or ends.
func (e Event) Subject() string {
	if request := e.Find("detail/ackresponse", "uid"); request != "" {
		return ReceiptSubject(request, cmp.Or(e.Find("detail/ackresponse", "senderUid"), e.Get("uid")))
	}
	for _, link := range e.FindElements("detail/link[@uid]") {
		if e.IsDeletion() || e.IsCancellation() && strings.HasPrefix(link.SelectAttrValue("type", ""), "b-a-o") {
			return link.SelectAttrValue("uid", "")
		}
	}
	return e.Get("uid")
}

// ReceiptSubject names a client's answer to the offer of a package. ATAK gives all its answers its own uid.
func ReceiptSubject(request, client string) string { return "receipt." + request + "." + client }

// Addressees returns the callsigns and uids that it is for, or none if it is for all.
func (e Event) Addressees() (names []string) {
	for _, dest := range e.FindElements("detail/marti/dest") {
		names = append(names, dest.SelectAttrValue("callsign", ""), dest.SelectAttrValue("uid", ""))
	}
	if slices.Contains(names, everybody) {
		return nil
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}

// Says reports whether two events differ in nothing but when they were sent, to whom, and by which way.
func (e Event) Says(other Event) bool { return bytes.Equal(e.Bare(), other.Bare()) }

// Bare is what Says compares.
func (e Event) Bare() []byte {
	e = e.Clone()
	e.SetTimes(time.Time{}, time.Time{})
	e.DropDetails(flowTags, "marti")
	return e.Bytes()
}

// TAK servers sign what they pass on in this element, and so know it when it comes back.
const flowTags, flowTag = "_flow-tags_", "cairn"

// MarkAsSent ties the mark to the event's time, so that an edit is not taken for an echo if its client has kept the mark.
func (e Event) MarkAsSent() {
	e.Detail(flowTags).CreateAttr(flowTag, e.Moment("time").UTC().Format(TimeLayout))
}

func (e Event) IsEcho() bool {
	sent, err := time.Parse(time.RFC3339, e.Find("detail/"+flowTags, flowTag))
	return err == nil && sent.Equal(e.Moment("time"))
}
