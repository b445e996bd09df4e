package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/term"
)

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}

// steersTerminal is true of characters that could move the cursor, run a command or reorder a line.
func steersTerminal(r rune) bool {
	return unicode.IsControl(r) && r != '\n' && r != '\t' || r > unicode.MaxLatin1 && unicode.In(r, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
}

// asText spells out such characters in the way of JSON, so it leaves the meaning of JSON alone.
func asText(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, steersTerminal) {
		return text
	}
	var safe strings.Builder
	for _, r := range text {
		if steersTerminal(r) {
			fmt.Fprintf(&safe, `\u%04x`, r)
		} else {
			safe.WriteRune(r)
		}
	}
	return safe.String()
}

// textWriter passes on whole characters through asText.
type textWriter struct{ to io.Writer }

func (w textWriter) Write(text []byte) (int, error) {
	if _, err := io.WriteString(w.to, asText(string(text))); err != nil {
		return 0, err
	}
	return len(text), nil
}

// printBody gives a file or pipe the exact bytes, and a terminal only text.
func printBody(out io.Writer, body []byte) (err error) {
	switch {
	case !isTerminal(out):
		_, err = out.Write(body)
	case bytes.IndexByte(body, 0) >= 0:
		_, err = fmt.Fprintf(out, "(%s that are not text: send them to a file or a pipe)\n", formatBytes(int64(len(body))))
	default:
		lines := strings.ReplaceAll(string(body), "\r\n", "\n")
		_, err = fmt.Fprintln(out, asText(strings.TrimSuffix(lines, "\n")))
	}
	return err
}

func formatBytes(bytes int64) string {
	switch {
	case bytes < 1e4:
		return fmt.Sprintf("%d bytes", bytes)
	case bytes < 1e6:
		return fmt.Sprintf("%d KB", bytes/1e3)
	case bytes < 1e9:
		return fmt.Sprintf("%.1f MB", float64(bytes)/1e6)
	}
	return fmt.Sprintf("%.1f GB", float64(bytes)/1e9)
}

// formatAge gives a time in the largest unit that fits it twice.
func formatAge(ms int64) string {
	const day = 24 * time.Hour
	switch age := time.Duration(ms) * time.Millisecond; {
	case age < 2*time.Minute:
		return fmt.Sprintf("%d s", age/time.Second)
	case age < 2*time.Hour:
		return fmt.Sprintf("%d min", age/time.Minute)
	case age < 2*day:
		return fmt.Sprintf("%d h", age/time.Hour)
	default:
		return fmt.Sprintf("%d days", age/day)
	}
}

// formatBound is formatAge for a time that may be only a lower bound.
func formatBound(ms int64, atLeast bool) string {
	if atLeast {
		return "at least " + formatAge(ms)
	}
	return formatAge(ms)
}

// formatItemAge is formatBound for an age that may also be a guess.
func formatItemAge(ms int64, atLeast, guessed bool) string {
	if guessed {
		return "perhaps " + formatBound(ms, atLeast)
	}
	return formatBound(ms, atLeast)
}

func formatCount(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s", n, noun)
}
