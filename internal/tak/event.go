package tak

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

	"example.com/cairn/client"
	"example.com/cairn/internal/api/schema"
)

const (
	maxEventBytes = 200_000
	eventEnd      = "</event>"
	timeLayout    = "2006-01-02T15:04:05.000Z"
	unknown       = "9999999" // a height or an error
)

// event is one message of Cursor on Target. All that this package does not know of it is passed on as it came.
type event struct{ *etree.Element }

// parse reads one event, and checks what every client needs of it.
func parse(text []byte) (event, error) {
	document := etree.NewDocument()
	if err := document.ReadFromBytes(text); err != nil {
		return event{}, fmt.Errorf("it is not XML in UTF-8: %w", err)
	}
	roots := document.ChildElements()
	if len(roots) != 1 || roots[0].FullTag() != "event" {
		return event{}, errors.New("it is not one <event>")
	}
	e := event{roots[0]}
	if e.attr("uid") == "" || e.kind() == "" {
		return event{}, errors.New("it has no uid or no type")
	}
	for _, name := range []string{"time", "stale"} {
		if year := e.moment(name).Year(); year < 1970 || year > 9000 {
			return event{}, fmt.Errorf("its %s is not a time such as 2027-01-08T12:00:00Z", name)
		}
	}
	if _, err := e.point(); err != nil {
		return event{}, fmt.Errorf("its <point> %w", err)
	}
	if text := e.text(); len(text) > maxEventBytes {
		return event{}, errTooLong
	} else if bytes.Count(text, []byte(eventEnd)) > 1 {
		return event{}, errors.New("it has an " + eventEnd + " inside, where a client would take it to end")
	}
	return e, nil
}

var errTooLong = fmt.Errorf("it has over %d bytes", maxEventBytes)

// newEvent returns an event without a place that holds for a day.
func newEvent(uid, kind string, at time.Time) event {
	e := event{etree.NewElement("event")}
	setAttrs(e.Element, "version", "2.0", "uid", uid, "type", kind, "how", "m-g")
	e.setTimes(at, at.Add(standsFor))
	e.setPoint(client.Place{})
	return e
}

func setAttrs(element *etree.Element, pairs ...string) *etree.Element {
	for pair := range slices.Chunk(pairs, 2) {
		element.CreateAttr(pair[0], pair[1])
	}
	return element
}

// text is the event as a stream carries it.
func (e event) text() []byte {
	buffer := bytes.NewBufferString(`<?xml version="1.0" encoding="UTF-8"?>` + "\n")
	e.WriteTo(buffer, &etree.WriteSettings{CanonicalText: true, CanonicalAttrVal: true}) // which keeps line ends
	return buffer.Bytes()
}

func (e event) clone() event            { return event{e.Copy()} }
func (e event) attr(name string) string { return e.SelectAttrValue(name, "") }
func (e event) kind() string            { return e.attr("type") }

// find returns an attribute of the first element at a path, or "".
func (e event) find(path, attribute string) string {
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

// detail returns the part of that name, which it adds if there is none.
func (e event) detail(tag string) *etree.Element { return child(child(e.Element, "detail"), tag) }

func (e event) dropDetails(tags ...string) {
	for _, tag := range tags {
		for _, element := range e.FindElements("detail/" + tag) {
			element.Parent().RemoveChild(element)
		}
	}
}

// moment returns a time attribute to the millisecond, or the zero time.
func (e event) moment(name string) time.Time {
	at, _ := time.Parse(time.RFC3339, e.attr(name))
	return at.Truncate(time.Millisecond)
}

func (e event) setMoment(name string, at time.Time) { e.CreateAttr(name, at.UTC().Format(timeLayout)) }

func (e event) setTimes(at, stale time.Time) {
	e.setMoment("time", at)
	e.setMoment("start", at)
	e.setMoment("stale", stale)
}

// point returns the event's place. In TAK, 0,0 means none.
func (e event) point() (client.Place, error) {
	return schema.ParsePlace(e.find("point", "lat") + "," + e.find("point", "lon"))
}

func (e event) setPoint(place client.Place) {
	degrees := func(value float64) string { return strconv.FormatFloat(value, 'f', -1, 64) }
	setAttrs(child(e.Element, "point"), "lat", degrees(place.Lat), "lon", degrees(place.Lon), "hae", unknown, "ce", unknown, "le", unknown)
}

func (e event) isPing() bool      { return e.kind() == "t-x-c-t" }
func (e event) isDeletion() bool  { return e.kind() == "t-x-d-d" }
func (e event) isEmergency() bool { return strings.HasPrefix(e.kind(), "b-a-o") }

func (e event) isCancellation() bool { return e.kind() == "b-a-o-can" }

// isMessage holds for chat, deletions, the end of an emergency, and the offers and receipts of packages. They are about no place.
func (e event) isMessage() bool {
	return strings.HasPrefix(e.kind(), "b-t-f") || strings.HasPrefix(e.kind(), "b-f-t") || e.isDeletion() || e.isCancellation()
}

// isForServer reports whether it is talk between a client and its server, such as an offer of protobuf.
func (e event) isForServer() bool { return strings.HasPrefix(e.kind(), "t-x-") && !e.isDeletion() }

// isContact reports whether it is a client's report of itself. Only those say how they can be reached.
func (e event) isContact() bool {
	return strings.HasPrefix(e.kind(), "a-") && e.find("detail/contact", "endpoint") != ""
}

// isTrack reports whether it is a measured position, which is sent again and again and soon means nothing.
func (e event) isTrack() bool {
	return e.isContact() || strings.HasPrefix(e.kind(), "a-") && strings.HasPrefix(e.attr("how"), "m")
}

// subject is the uid of the thing that the event makes, changes or ends.
func (e event) subject() string {
	if request := e.find("detail/ackresponse", "uid"); request != "" {
		return receiptSubject(request, cmp.Or(e.find("detail/ackresponse", "senderUid"), e.attr("uid")))
	}
	for _, link := range e.FindElements("detail/link[@uid]") {
		if e.isDeletion() || e.isCancellation() && strings.HasPrefix(link.SelectAttrValue("type", ""), "b-a-o") {
			return link.SelectAttrValue("uid", "")
		}
	}
	return e.attr("uid")
}

// addressees returns the callsigns and uids that it is for, or none if it is for all.
func (e event) addressees() (names []string) {
	for _, dest := range e.FindElements("detail/marti/dest") {
		names = append(names, dest.SelectAttrValue("callsign", ""), dest.SelectAttrValue("uid", ""))
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool { return name == "" })
}

// says reports whether two events differ in nothing but when they were sent, and by which way.
func (e event) says(other event) bool {
	bare := func(e event) []byte {
		e = e.clone()
		e.setTimes(time.Time{}, time.Time{})
		e.dropDetails(flowTags)
		return e.text()
	}
	return bytes.Equal(bare(e), bare(other))
}

// TAK servers sign what they pass on in this element, and so know it when it comes back.
const flowTags, flowTag = "_flow-tags_", "cairn"

// markAsSent ties the mark to the event's time, so that an edit is not taken for an echo if its client has kept the mark.
func (e event) markAsSent() {
	e.detail(flowTags).CreateAttr(flowTag, e.moment("time").UTC().Format(timeLayout))
}

func (e event) isEcho() bool {
	sent, err := time.Parse(time.RFC3339, e.find("detail/"+flowTags, flowTag))
	return err == nil && sent.Equal(e.moment("time"))
}
