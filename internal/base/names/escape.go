package names

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

// EscapeText replaces control characters and invalid UTF-8 with Go escape sequences, so that text
// cannot drive a terminal.
func EscapeText(text string) string {
	var escaped strings.Builder
	for len(text) > 0 {
		character, size := utf8.DecodeRuneInString(text)
		if strconv.IsGraphic(character) && (character != utf8.RuneError || size > 1) {
			escaped.WriteString(text[:size])
		} else {
			quoted := strconv.Quote(text[:size])
			escaped.WriteString(quoted[1 : len(quoted)-1])
		}
		text = text[size:]
	}
	return escaped.String()
}
