// Package tune lets an experiment override a constant through CAIRN_TUNE=name=value,name=value.
package tune

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"
)

// F returns the override of name, or value.
func F(name string, value float64) float64 {
	for pair := range strings.SplitSeq(os.Getenv("CAIRN_TUNE"), ",") {
		if text, ok := strings.CutPrefix(pair, name+"="); ok {
			value, _ = strconv.ParseFloat(text, 64)
		}
	}
	return value
}

// S is F as a float32.
func S(name string, value float64) float32 { return float32(F(name, value)) }

// I is F as an int.
func I(name string, value float64) int { return int(F(name, value)) }

// Ms is F in milliseconds.
func Ms(name string, value float64) time.Duration {
	return time.Duration(F(name, value) * float64(time.Millisecond))
}

// Tracing says whether Trace prints.
var Tracing = I("trace", 0) > 0

// Trace prints a line.
func Trace(format string, args ...any) { fmt.Printf(format, args...) }
