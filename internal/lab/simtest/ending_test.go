package simtest

import (
	"fmt"
	"strings"
	"testing"
)

// listener keeps the checker's verdict in place of failing.
type listener struct {
	testing.TB
	verdict *string
}

func (l listener) Fatal(args ...any) { *l.verdict = fmt.Sprint(args...) }

func TestAClosedScriptIsHeldToEveryRuleThatItHasNotNamed(t *testing.T) {
	const broken = "whole/never-written"
	for name, c := range map[string]struct {
		rule    string
		devices []int
		fails   bool
	}{
		"none":                     {fails: true},
		"another rule":             {"whole/wrong-age", nil, true},
		"the rule on one device":   {broken, []int{0}, true},
		"the rule on both devices": {broken, []int{0, 1}, false},
		"the rule anywhere":        {broken, nil, false},
	} {
		var verdict string
		t.Run(name, func(t *testing.T) {
			s := Begin(listener{t, &verdict}, Row(2, Together, 3000))
			t.Cleanup(s.Close)
			if c.rule != "" {
				s.MayBreak(c.rule, "the write is kept from the checker", c.devices...)
			}
			write := s.Edit(0, 0)
			write.Unrecorded = true
			s.Await(write)
		})
		if c.fails && !strings.Contains(verdict, broken) || !c.fails && verdict != "" {
			t.Errorf("having named %s, the script gets the verdict %q", name, verdict)
		}
	}
}
