package descriptions

import (
	"sync/atomic"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// foldedRunes memoizes foldRune for the Basic Multilingual Plane. Its transformers process only about 10 MB a second.
var foldedRunes [1 << 16]atomic.Pointer[string]

func foldRune(character rune) string {
	isMemoized := int(character) < len(foldedRunes)
	if isMemoized {
		if folded := foldedRunes[character].Load(); folded != nil {
			return *folded
		}
	}
	folded, _, _ := transform.String(transform.Chain(norm.NFKD, runes.Remove(runes.In(unicode.Mn)), cases.Fold()), string(character)) // None fails.
	if isMemoized {
		foldedRunes[character].Store(&folded)
	}
	return folded
}

// foldText removes the differences of case, accents and Unicode normalization.
func foldText(text string) string {
	folded := make([]byte, 0, len(text))
	for _, character := range text {
		switch {
		case character > unicode.MaxASCII:
			folded = append(folded, foldRune(character)...)
		case character >= 'A' && character <= 'Z':
			folded = append(folded, byte(character-'A'+'a'))
		default:
			folded = append(folded, byte(character))
		}
	}
	return string(folded)
}
