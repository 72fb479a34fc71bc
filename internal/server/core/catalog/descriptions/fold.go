package descriptions

import (
	"strings"
	"sync/atomic"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/runes"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// foldedRunes memoizes foldRune for the Basic Multilingual Plane. Its transformers process only about 10 MB a second.
var foldedRunes [1 << 16]atomic.Pointer[string]

// asciiSpellings has the folded Latin letters that lack a decomposition, and the punctuation that word processors substitute.
var asciiSpellings = strings.NewReplacer(
	"ø", "o", "ł", "l", "đ", "d", "ð", "d", "ħ", "h", "ŧ", "t", "ı", "i", "ŋ", "n", "ə", "e", "ƀ", "b", "ǥ", "g", "ɨ", "i", "ʉ", "u", "ƶ", "z",
	"ɓ", "b", "ɗ", "d", "ƙ", "k", "æ", "ae", "œ", "oe", "þ", "th",
	"‘", "'", "’", "'", "ʼ", "'", "ʻ", "'", "“", `"`, "”", `"`, "‐", "-", "–", "-", "—", "-", "−", "-")

func foldRune(character rune) string {
	isMemoized := int(character) < len(foldedRunes)
	if isMemoized {
		if folded := foldedRunes[character].Load(); folded != nil {
			return *folded
		}
	}
	folded, _, _ := transform.String(transform.Chain(norm.NFKD, runes.Remove(runes.In(unicode.Mn)), runes.Remove(runes.In(unicode.Cf)), cases.Fold()), string(character)) // None fails.
	folded = asciiSpellings.Replace(folded)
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
