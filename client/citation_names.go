package client

import (
	"regexp"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"
)

var (
	// nameSeparator is what BibTeX splits a list of names at.
	nameSeparator = regexp.MustCompile(`(?i)(^|\s)and(\s|$)`)
	// organizationWord matches words that the names of organizations have, and those of persons do not.
	organizationWord = regexp.MustCompile(`(?i)&|(^|\PL)(` +
		`(univers[ie]|uniwers|in?stitu|depart[ae]m|département|fa[ck]ult|laborator|observator|minist[eèr]r|consorti|a[ck]adem|hochschul|polytechni)\pL*|` +
		`(dept|school|college|centre|center|centro|zentrum|division|hospital|museum|library|agency|council|society|association|foundation|` +
		`ministry|office|survey|service|collaboration|committee|group|team|project|program|programme|network|lab|inc|ltd|llc|gmbh|corp|corporation|company)` +
		`(\PL|$))`)
)

// cutBraces removes the braces that mark creator as an organization, as in BibTeX.
func cutBraces(creator string) (name string, isMarked bool) {
	if len(creator) > 2 && strings.HasPrefix(creator, "{") && strings.IndexByte(creator, '}') == len(creator)-1 {
		return creator[1 : len(creator)-1], true
	}
	return creator, false
}

// labelLetterCount is the number of letters of a family name in the labels of BibTeX's style alpha.
const labelLetterCount = 3

// formatBibTeXName takes only "Family, Given" for a person. Braces keep any other name whole.
func formatBibTeXName(creator string) string {
	name, isMarked := cutBraces(creator)
	parts := strings.Split(name, ",")
	if isMarked || len(parts) != 2 || strings.TrimSpace(parts[0]) == "" || strings.TrimSpace(parts[1]) == "" ||
		nameSeparator.MatchString(name) || isOrganization(parts[0], parts[1]) {
		return "{" + texEscaper.Replace(name) + "}"
	}
	// BibTeX abbreviates a name to its first bytes, unless those are a command in braces.
	var formatted strings.Builder
	isInitial := true
	for index, character := range []rune(norm.NFC.String(name)) {
		if character > unicode.MaxASCII && !unicode.IsSpace(character) && (isInitial || index < labelLetterCount) {
			formatted.WriteString(formatTeXLetter(character))
		} else {
			formatted.WriteString(texEscaper.Replace(string(character)))
		}
		isInitial = unicode.IsSpace(character) || character == ',' || character == '-' || isInitial && character <= unicode.MaxASCII && !unicode.IsLetter(character)
	}
	return formatted.String()
}

// isOrganization ignores a first part of one word, since "Service" and "Center" are family names too.
func isOrganization(firstPart, secondPart string) bool {
	return organizationWord.MatchString(secondPart) || len(strings.Fields(firstPart)) > 1 && organizationWord.MatchString(firstPart)
}

// texAccents has the commands for combining marks.
var texAccents = map[rune]string{
	'\u0300': "\\`", '\u0301': `\'`, '\u0302': `\^`, '\u0303': `\~`, '\u0304': `\=`, '\u0306': `\u `, '\u0307': `\.`,
	'\u0308': `\"`, '\u030a': `\r `, '\u030b': `\H `, '\u030c': `\v `, '\u0327': `\c `,
}

// formatTeXLetter returns what BibTeX takes for one letter.
func formatTeXLetter(letter rune) string {
	if parts := []rune(norm.NFD.String(string(letter))); len(parts) == 2 && parts[0] <= unicode.MaxASCII && texAccents[parts[1]] != "" {
		return "{" + texAccents[parts[1]] + string(parts[0]) + "}"
	}
	return `{\relax ` + string(letter) + "}"
}
