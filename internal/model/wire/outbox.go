package wire

import "example.com/cairn/internal/model/wire/field"

// Outbox packs messages into as few frames as their order allows, because every
// frame costs about as much air as 250 bytes.
type Outbox struct {
	// Emit takes each frame's packed messages, which it must not keep, and the
	// kind of the largest.
	Emit func(messages []byte, main Kind)

	packed    Writer
	main      Kind
	mainBytes int
}

// Add appends a message of at most MaxMessageBytes.
func (o *Outbox) Add(kind Kind, payload []byte) { o.AddWith(kind, payload, "") }

// AddWith is Add for a message with further fields. Those count towards its size.
func (o *Outbox) AddWith(kind Kind, payload []byte, fields field.List) {
	var further Writer
	if further.Further(fields); len(o.packed)+len(further)+len(payload) > MaxMessageBytes {
		o.Flush()
	}
	o.packed.Message(Message{kind, payload, fields})
	if len(payload) >= o.mainBytes {
		o.main, o.mainBytes = kind, len(payload)
	}
}

// Reserve ends the frame that has been begun, unless messages of so many bytes still fit it.
func (o *Outbox) Reserve(bytes int) {
	if len(o.packed)+bytes > MaxMessageBytes {
		o.Flush()
	}
}

// Open reports whether a frame has been begun, so that more can ride along cheaply.
func (o *Outbox) Open() bool { return len(o.packed) > 0 }

// Flush ends the frame that has been begun, if any.
func (o *Outbox) Flush() {
	if o.Open() {
		o.Emit(o.packed, o.main)
		o.packed, o.mainBytes = o.packed[:0], 0
	}
}

// Batch gathers entries of one kind into messages.
type Batch struct {
	Writer
	kind  Kind
	whole int // bytes that end on an entry
}

// NewBatch returns an empty batch.
func NewBatch(kind Kind) Batch { return Batch{kind: kind} }

// End closes the entry just written, and sends the earlier ones if it no longer fits with them.
func (b *Batch) End(out *Outbox) {
	if len(b.Writer) > MaxMessageBytes {
		out.Add(b.kind, b.Writer[:b.whole])
		b.Writer = append(b.Writer[:0], b.Writer[b.whole:]...)
	}
	b.whole = len(b.Writer)
}

// Flush sends what is left.
func (b *Batch) Flush(out *Outbox) {
	if len(b.Writer) > 0 {
		out.Add(b.kind, b.Writer)
		b.Writer, b.whole = b.Writer[:0], 0
	}
}
