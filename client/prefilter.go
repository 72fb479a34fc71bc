package client

import (
	"encoding/hex"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/fedstore/fedstore/internal/base/pb"
)

// Prefilter lets the core omit paths from a recursive listing, so that a search costs the network what it finds. The
// listing has every path with a version that meets all conditions, and may have others. A zero field is no condition.
type Prefilter struct {
	// PathText is part of the path, whatever its case.
	PathText string
	// Hash is in hexadecimal.
	Hash      string
	MinSize   uint64
	NewerThan time.Time
	// Unprotected is the opposite of Entry.Durable.
	Unprotected bool
}

func (f Prefilter) toMessage() *pb.ListPrefilter {
	if f == (Prefilter{}) {
		return nil
	}
	message := &pb.ListPrefilter{MinSize: f.MinSize, OmitsDurable: f.Unprotected}
	if utf8.ValidString(f.PathText) {
		message.PathText = []byte(f.PathText)
	}
	if hash, err := hex.DecodeString(f.Hash); err == nil {
		message.Hash = hash
	}
	if nanos := f.NewerThan.UnixNano(); time.Unix(0, nanos).Equal(f.NewerThan) {
		message.MinMtimeNs = &nanos
	}
	return message
}

// FindLiteralText returns a text that every match of a glob pattern contains, in any Unicode normalization, for
// Prefilter.PathText.
func FindLiteralText(pattern string) string {
	const groupCharacters = `[]{}\`
	if start := strings.IndexAny(pattern, groupCharacters); start >= 0 {
		pattern = pattern[:start] + "*" + pattern[strings.LastIndexAny(pattern, groupCharacters)+1:]
	}
	// NFC replaces some single characters, such as U+FA10, by others that it then leaves alone.
	pattern = strings.Map(func(character rune) rune {
		if !norm.NFC.IsNormalString(string(character)) {
			return '*'
		}
		return character
	}, pattern)
	// A slash beside ** may match nothing.
	texts := strings.FieldsFunc(norm.NFC.String(pattern), func(character rune) bool {
		hasOtherSpelling := unicode.IsMark(character) || !norm.NFD.IsNormalString(string(character))
		return hasOtherSpelling || strings.ContainsRune("*?/\ufffd", character)
	})
	return slices.MaxFunc(append(texts, ""), func(a, b string) int { return len(a) - len(b) })
}
