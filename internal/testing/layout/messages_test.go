package layout

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestTheRescuersPageExplainsEveryMessage holds docs/rescuer.md against the scripts of the device's page, both ways.
func TestTheRescuersPageExplainsEveryMessage(t *testing.T) {
	files, _ := filepath.Glob(root + "/internal/apps/page/static/*.js")
	if len(files) == 0 {
		t.Fatal("the page has no scripts")
	}
	var scripts string
	for _, file := range files {
		scripts += readText(t, file)
	}
	manual := readText(t, root+"/docs/rescuer.md")

	for _, message := range messagesIn(scripts) {
		if !strings.Contains(manual, `"`+message+`"`) {
			t.Errorf("docs/rescuer.md does not explain %q", message)
		}
	}
	for _, quoted := range regexp.MustCompile(`"([^"]+)"`).FindAllStringSubmatch(manual, -1) {
		for words := range strings.SplitSeq(quoted[1], "…") {
			if !strings.Contains(scripts, words) {
				t.Errorf("the page no longer says %s", quoted[0])
			}
		}
	}
}

// messagesIn gives the first sentence of each notice's headline, each tag and each reason, with … for what is filled in.
func messagesIn(scripts string) (messages []string) {
	const text = "\"[^\"]*\"|`[^`]*`"
	var (
		lead       = `(?:notice|tag)\("[\w-]+", |(?:headline|words): |"[a-z-]+": `
		expression = regexp.MustCompile(`(?:` + lead + `)((?:` + text + `|\([^()]*\)|[^,()}\n])*)`)
		literal    = regexp.MustCompile(text)
		filledIn   = regexp.MustCompile(`\$\{[^}]*\}`)
		worded     = regexp.MustCompile(`^[A-Z][a-z]|^… [a-z]{3}`)
	)
	for _, found := range expression.FindAllStringSubmatch(scripts, -1) {
		for _, quoted := range literal.FindAllString(found[1], -1) {
			message := strings.SplitAfter(filledIn.ReplaceAllString(quoted[1:len(quoted)-1], "…"), ". ")[0]
			if worded.MatchString(message) {
				messages = append(messages, strings.TrimSpace(message))
			}
		}
	}
	return messages
}
