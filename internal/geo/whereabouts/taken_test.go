package whereabouts

import (
	"testing"
	"time"
)

// datedTIFF has a camera's directory with a date of 19 letters and an offset of 6.
func datedTIFF(date, offset string) []byte {
	return []byte("MM\x00*\x00\x00\x00\x08" +
		"\x00\x01" + "\x87\x69\x00\x04\x00\x00\x00\x01\x00\x00\x00\x1a" + "\x00\x00\x00\x00" +
		"\x00\x02" + "\x90\x03\x00\x02\x00\x00\x00\x14\x00\x00\x00\x38" + "\x90\x11\x00\x02\x00\x00\x00\x07\x00\x00\x00\x4c" + "\x00\x00\x00\x00" +
		date + "\x00" + offset + "\x00")
}

func TestTaken(t *testing.T) {
	for _, c := range [][3]string{
		{"2022:08:14 14:12:31", "+03:00", "2022-08-14T14:12:31+03:00"},
		{"2022:08:14 14:12:31", "   :  ", "2022-08-14T14:12:31"},
		{"0000:00:00 00:00:00", "+03:00", ""},
		{"    :  :     :  :  ", "   :  ", ""},
		{"2022", "", ""},
	} {
		if got := Taken(datedTIFF(c[0], c[1])); got != c[2] {
			t.Errorf("%q: got %q", c, got)
		}
	}
}

func FuzzTaken(f *testing.F) {
	f.Add(datedTIFF("2022:08:14 14:12:31", "+03:00"))
	f.Fuzz(func(t *testing.T, file []byte) {
		if taken := Taken(file); taken != "" {
			if _, err := time.Parse("2006-01-02T15:04:05", taken[:19]); err != nil || len(taken) != 19 && len(taken) != 25 {
				t.Errorf("%q: %v", taken, err)
			}
		}
	})
}
