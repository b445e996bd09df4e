package pack

import "math/bits"

// coder is a binary arithmetic coder that works in either direction, so that a model is written only once.
// Each method takes the value to write and returns it, or ignores that and returns the value that it has read.
type coder struct {
	reading   bool
	bytes     []byte // written so far, or still to be read
	low, high uint32
	window    uint32 // the four bytes that a reader is at
}

// odds is the adaptive chance of a one, in 65,536ths. Its zero value is an even chance.
type odds struct {
	lean int16
	seen uint16
}

// slowest is the number of bits after which odds adapt no more slowly.
const slowest = 60

func newWriter() *coder { return &coder{high: 1<<32 - 1} }

func newReader(bytes []byte) *coder {
	c := &coder{reading: true, bytes: bytes, high: 1<<32 - 1}
	for range 4 {
		c.window = c.window<<8 | c.next()
	}
	return c
}

// next gives zeros after the end, so a writer need not write its last ones.
func (c *coder) next() uint32 {
	if len(c.bytes) == 0 {
		return 0
	}
	b := c.bytes[0]
	c.bytes = c.bytes[1:]
	return uint32(b)
}

func (c *coder) finish() []byte {
	if c.low > 0 {
		c.bytes = append(c.bytes, byte(c.low>>24)+1) // the first bytes of low and high differ
	}
	return c.bytes
}

func (c *coder) code(chance uint32, one bool) bool {
	middle := c.low + uint32(uint64(c.high-c.low)*uint64(chance)>>16)
	if c.reading {
		one = c.window <= middle
	}
	if one {
		c.high = middle
	} else {
		c.low = middle + 1
	}
	for (c.low^c.high)>>24 == 0 {
		if c.reading {
			c.window = c.window<<8 | c.next()
		} else {
			c.bytes = append(c.bytes, byte(c.low>>24))
		}
		c.low, c.high = c.low<<8, c.high<<8|0xff
	}
	return one
}

func (c *coder) flag(o *odds, one bool) bool {
	one = c.code(uint32(int32(o.lean)+1<<15), one)
	target := int32(-32700)
	if one {
		target = 32700
	}
	o.seen = min(o.seen+1, slowest)
	o.lean += int16((target - int32(o.lean)) / int32(o.seen+1))
	return one
}

// symbol codes a value below len(tree), which is a power of two.
func (c *coder) symbol(tree []odds, value int) int {
	at := 1
	for bit := len(tree) / 2; bit > 0; bit /= 2 {
		one := c.flag(&tree[at], value&bit != 0)
		if at *= 2; one {
			at++
		}
	}
	return at - len(tree)
}

// magnitudes is a model of numbers by their length in bits.
type magnitudes [64]odds

// number codes a value of up to 63 bits. Only its length can be foretold, so the other bits go to rest.
func (c *coder) number(m *magnitudes, rest *bitStream, value uint64) uint64 {
	length := c.symbol(m[:], bits.Len64(value))
	if length == 0 {
		return 0
	}
	return 1<<(length-1) | rest.bits(length-1, value)
}

// bitStream holds bits as they are, and works in either direction like a coder.
type bitStream struct {
	reading bool
	bytes   []byte
	waiting uint64
	count   int
}

// bits takes the lowest n of a value.
func (s *bitStream) bits(n int, value uint64) uint64 {
	if n > 32 {
		low := s.bits(32, value)
		return s.bits(n-32, value>>32)<<32 | low
	}
	mask := uint64(1)<<n - 1
	if !s.reading {
		s.waiting |= value & mask << s.count
		for s.count += n; s.count >= 8; s.count -= 8 {
			s.bytes, s.waiting = append(s.bytes, byte(s.waiting)), s.waiting>>8
		}
		return value & mask
	}
	for ; s.count < n; s.count += 8 {
		if len(s.bytes) > 0 {
			s.waiting, s.bytes = s.waiting|uint64(s.bytes[0])<<s.count, s.bytes[1:]
		}
	}
	value = s.waiting & mask
	s.waiting, s.count = s.waiting>>n, s.count-n
	return value
}

func (s *bitStream) finish() []byte {
	s.bits(7, 0)
	return s.bytes
}
