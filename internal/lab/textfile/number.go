package textfile

import (
	"math"
	"regexp"
	"strconv"
	"strings"
)

// maxWhole keeps a count of milliseconds within a time.Duration.
const maxWhole = 1e12

var (
	plainNumber   = regexp.MustCompile(`^[-+]?(\d+\.?\d*|\.\d+)([eE][-+]?\d+)?$`)
	oneMark       = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}[.,]\d{3}$`) // thousands or decimals?
	commaGroups   = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}(,\d{3})+(\.\d*)?$`)
	otherGroups   = regexp.MustCompile(`^[-+]?[1-9]\d{0,2}([. '’\x{a0}\x{202f}]\d{3})+([.,]\d*)?$`)
	dropGroupings = strings.NewReplacer(" ", "", "'", "", "’", "", "\u00a0", "", "\u202f", "")
)

// Int returns a column that holds a whole number.
func (t *Table) Int(column int) int {
	if n, ok := digits(t.Cell(column)); ok {
		return n
	}
	v := t.number(column, true)
	if v != math.Trunc(v) || math.Abs(v) > maxWhole {
		t.Failf("%s is %.40q; want a whole number of up to 12 digits", t.names[column], t.Cell(column))
		return 0
	}
	return int(v)
}

// Float returns a column that holds a finite number.
func (t *Table) Float(column int) float64 {
	if n, ok := digits(t.Cell(column)); ok {
		return float64(n)
	}
	return t.number(column, false)
}

// digits is the quick way through the common case.
func digits(cell []byte) (n int, ok bool) {
	for _, c := range cell {
		if c < '0' || c > '9' {
			return 0, false
		}
		n = 10*n + int(c-'0')
	}
	return n, len(cell) > 0 && len(cell) <= 12
}

// number reads a number as a spreadsheet of any country writes it, and refuses
// one that could be read in two ways.
func (t *Table) number(column int, whole bool) float64 {
	cell := string(t.Cell(column))
	text := strings.Replace(cell, "−", "-", 1)
	fail := func(cause string) float64 {
		t.Failf("%s is %.40q; %s", t.names[column], cell, cause)
		return 0
	}
	switch {
	case oneMark.MatchString(text):
		// Commas separate cells where the decimal mark is a point, and semicolons where it is a comma.
		comma := strings.Contains(text, ",")
		if comma && whole && t.separator == ',' {
			text = strings.Replace(text, ",", "", 1)
		} else if comma || whole || t.separator == ';' {
			return fail("its mark could stand for thousands or for decimals; save numbers with no thousands separator, and not with three decimals")
		}
	case commaGroups.MatchString(text):
		text = strings.ReplaceAll(text, ",", "")
	case otherGroups.MatchString(text):
		if text = dropGroupings.Replace(text); strings.Contains(text, ",") || strings.Count(text, ".") > 1 {
			text = strings.ReplaceAll(text, ".", "")
		}
	}
	text = strings.Replace(text, ",", ".", 1)
	if whole && dropsDigits(text) {
		return fail("a spreadsheet's scientific format drops digits; format the column as plain numbers")
	}
	v, err := strconv.ParseFloat(text, 64)
	if err != nil || !plainNumber.MatchString(text) {
		return fail("want a number")
	}
	return v
}

// dropsDigits reports whether a number such as 1.23E+05 shows fewer digits than it has.
func dropsDigits(text string) bool {
	mantissa, exponent, _ := strings.Cut(text, "E")
	_, decimals, _ := strings.Cut(mantissa, ".")
	power, _ := strconv.Atoi(exponent)
	return len(decimals) > 0 && len(decimals) < power
}
