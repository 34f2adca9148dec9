package webhook

import (
	"fmt"
	"strings"
)

// maxQuote keeps a message within what chat services accept.
const maxQuote = 500

// slackMarkup has the three characters with which a text could call a whole channel, or hide a link's target.
var slackMarkup = strings.NewReplacer("&", "&amp;", "<", "&lt;", ">", "&gt;")

// WithText returns the event with a text for chat services. pages is the URL of HQ's pages, such as https://hq1:7400.
func (e Event) WithText(pages string) Event {
	text := "kestrel: " + e.Data.Summary
	if e.Data.By != "" {
		text += ", by " + quote(e.Data.By)
	}
	if e.Data.Reason != "" {
		text += ": " + quote(e.Data.Reason)
	}
	e.Text = slackMarkup.Replace(text) + "\n" + pages + e.page()
	return e
}

// quote marks a person's words as code, in which services that read Markdown find no link or mention.
func quote(words string) string {
	oneLine := strings.Join(strings.Fields(words), " ")
	return fmt.Sprintf("`%.*s`", maxQuote, strings.ReplaceAll(oneLine, "`", "'"))
}

// page returns the path of the page that says most about the event.
func (e Event) page() string {
	switch {
	case e.Type == RolledBack:
		return "/rollbacks/" + string(e.Data.Version)
	case e.Type == Lifted, e.Type == Held, e.Type == HoldLifted, e.Type == PlantRolledBack:
		return "/history"
	case e.Data.Version != "":
		return "/rollouts/" + string(e.Data.Version)
	case len(e.Data.Plants) == 1:
		return "/plants/" + string(e.Data.Plants[0])
	}
	return "/"
}
