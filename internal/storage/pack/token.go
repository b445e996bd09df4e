package pack

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"time"
)

// kind says what a token is. These are the parts of maps and records that look random to a coder of text.
type kind uint8

const (
	fraction     kind = iota // the digits after a decimal point, as in a coordinate
	moment                   // 2006-01-02T15:04:05
	spacedMoment             // 2006-01-02 15:04:05
	lowerUUID
	upperUUID
)

const (
	leastDigits, mostDigits = 4, 18
	momentBytes, uuidBytes  = len(time.DateTime), 36
)

// token is a part of a text that is stored as a number.
type token struct {
	kind      kind
	digits    uint8  // of a fraction
	high, low uint64 // only a UUID has a high half; a moment is in seconds since the year 0
}

var powersOfTen = func() (p [mostDigits + 1]uint64) {
	for i, power := 0, uint64(1); i < len(p); i, power = i+1, power*10 {
		p[i] = power
	}
	return p
}()

// Their layouts.
var moments = [...]string{moment: "2006-01-02T15:04:05", spacedMoment: time.DateTime}

var yearZero = time.Date(0, 1, 1, 0, 0, 0, 0, time.UTC).Unix()

func isDigit(b byte) bool { return b-'0' < 10 }

// tokenAt returns the token that begins at a place in a text, and its length, which is 0 if there is none.
func tokenAt(text []byte, at int) (t token, length int) {
	rest := text[at:]
	switch {
	case len(rest) >= uuidBytes && rest[8] == '-' && rest[13] == '-' && rest[18] == '-' && rest[23] == '-':
		var id [16]byte
		digits := make([]byte, 0, 32)
		digits = append(append(append(append(append(digits, rest[:8]...), rest[9:13]...), rest[14:18]...), rest[19:23]...), rest[24:uuidBytes]...)
		if _, err := hex.Decode(id[:], digits); err == nil {
			t = token{high: binary.BigEndian.Uint64(id[:]), low: binary.BigEndian.Uint64(id[8:])}
			for t.kind = lowerUUID; t.kind <= upperUUID; t.kind++ {
				if string(t.append(digits[:0])) == string(rest[:uuidBytes]) {
					return t, uuidBytes
				}
			}
		}
	case len(rest) >= momentBytes && rest[4] == '-' && rest[13] == ':':
		for t.kind = moment; t.kind <= spacedMoment; t.kind++ {
			when, err := time.Parse(moments[t.kind], string(rest[:momentBytes]))
			if t.low = uint64(when.Unix() - yearZero); err == nil && string(t.append(nil)) == string(rest[:momentBytes]) {
				return t, momentBytes
			}
		}
	case at >= 2 && text[at-1] == '.' && isDigit(text[at-2]):
		for ; length < min(len(rest), mostDigits) && isDigit(rest[length]); length++ {
			t.low = t.low*10 + uint64(rest[length]-'0')
		}
		if t.digits = uint8(length); length >= leastDigits {
			return t, length
		}
	}
	return token{}, 0
}

// append writes the token as text. One from damaged bytes gives other text, of at most uuidBytes.
func (t token) append(text []byte) []byte {
	switch t.kind {
	case fraction:
		var room [mostDigits + 1]byte
		padded := powersOfTen[t.digits] + t.low%powersOfTen[t.digits] // the first digit keeps the zeros after it
		return append(text, strconv.AppendUint(room[:0], padded, 10)[1:]...)
	case moment, spacedMoment:
		date := len(text)
		text = time.Unix(int64(t.low%(1<<40))+yearZero, 0).UTC().AppendFormat(text, time.RFC3339) // three times as fast as any other layout
		text[date+len(time.DateOnly)] = moments[t.kind][len(time.DateOnly)]
		return text[:len(text)-len("Z")]
	}
	alphabet := "0123456789abcdef"
	if t.kind == upperUUID {
		alphabet = "0123456789ABCDEF"
	}
	for i, high, low := 0, t.high, t.low; i < 32; i, high, low = i+1, high<<4|low>>60, low<<4 {
		if i == 8 || i == 12 || i == 16 || i == 20 {
			text = append(text, '-')
		}
		text = append(text, alphabet[high>>60])
	}
	return text
}
