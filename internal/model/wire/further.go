package wire

import (
	"iter"

	"example.com/cairn/internal/model/wire/field"
)

// Further fields go in front of what they add to: a zero byte, their length, and a field.List. They can stand wherever the
// byte that would come is never zero, so they cost nothing while there are none. Package field lists the places.

// Further appends further fields, if there are any.
func (w *Writer) Further(fields field.List) {
	if fields != "" {
		w.Byte(0)
		w.String(string(fields))
	}
}

// Further takes the further fields that come next, if any do. One that must be understood makes r fail as TooNew.
func (r *Reader) Further() field.List {
	fields := r.SkipFurther()
	switch {
	case !fields.Whole():
		r.Fail()
	case !fields.Understood():
		r.FailTooNew()
	default:
		return fields
	}
	return ""
}

// SkipFurther is Further for a place where nothing may keep a device from going on. It checks no field.
func (r *Reader) SkipFurther() field.List {
	if !r.More() || r.rest[0] != 0 {
		return ""
	}
	r.Byte()
	return field.List(r.Bytes(r.Len()))
}

// FailTooNew marks the input as one that only a later release may use.
func (r *Reader) FailTooNew() { r.rest, r.bad, r.tooNew = nil, true, true }

// TooNew reports whether r has failed at something that must be understood, and that this release does not know.
func (r *Reader) TooNew() bool { return r.tooNew }

// Message is one of those in a frame, or in a link's packet. It travels as its further fields, its kind, and its payload after that one's length.
type Message struct {
	Kind    Kind // a link has numbers of its own
	Payload []byte
	Fields  field.List
}

// TooNew reports whether the message's kind or one of its fields must be understood, and is not. Nothing may then be taken from it.
func (m Message) TooNew() bool {
	return m.Kind&field.Must != 0 && m.Kind != Feeds && m.Kind != Orders || !m.Fields.Understood()
}

// Message appends a message.
func (w *Writer) Message(m Message) {
	w.Further(m.Fields)
	w.Byte(byte(m.Kind))
	w.Bytes(m.Payload)
}

// Message takes one with a payload of at most limit bytes.
func (r *Reader) Message(limit int) Message {
	m := Message{Fields: r.SkipFurther(), Kind: Kind(r.Byte()), Payload: r.Bytes(limit)}
	if !m.Fields.Whole() {
		r.Fail()
	}
	return m
}

// AllMessages yields the messages of an opened frame, up to the first that is cut short.
func AllMessages(packed []byte) iter.Seq[Message] {
	return func(yield func(Message) bool) {
		for r := NewReader(packed); r.More(); {
			if m := r.Message(MaxMessageBytes); !r.OK() || !yield(m) {
				return
			}
		}
	}
}

// Messages yields those that are not too new, without their further fields.
func Messages(packed []byte) iter.Seq2[Kind, []byte] {
	return func(yield func(Kind, []byte) bool) {
		for m := range AllMessages(packed) {
			if !m.TooNew() && !yield(m.Kind, m.Payload) {
				return
			}
		}
	}
}
