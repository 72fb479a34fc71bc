package console

import (
	"fmt"
	"strings"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

// remainingAccessText is how every release's core reports a committed change of a grant that leaves a group's access.
const remainingAccessText = "is changed as requested, but"

// renderOutcome answers a form that has taken effect with exceptions. It returns the results of a change of acceptForm.
func (e *exchange) renderOutcome(title string, lines []string, nextURL string) (string, error) {
	return "", e.renderPage("outcome", title, errorView{Message: adviceReplacer.Replace(strings.Join(lines, "\n")), Links: []link{{"Continue", nextURL}}})
}

// finishGrantChange takes the error of a grant or a revocation.
func (e *exchange) finishGrantChange(nextURL string, err error) (string, error) {
	if errcode.Get(err) == errcode.Denied && strings.Contains(err.Error(), remainingAccessText) {
		return e.renderOutcome("The grant was changed, but access remains", []string{err.Error()}, nextURL)
	}
	return nextURL, err
}

// getLines ends with the number of the failures that l omits, if any.
func (l *failureList) getLines() []string {
	if l.count > len(l.lines) {
		return append(l.lines, fmt.Sprintf("and %d more", l.count-len(l.lines)))
	}
	return l.lines
}
