package console

import (
	"context"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxJumpListingCount bounds the listings with which one jump tries the cases of its text.
const maxJumpListingCount = 64

// findJumpKey returns the key of a name that starts with start, preferably in the same case, or else that of start itself.
func (v *directoryView) findJumpKey(ctx context.Context, e *exchange, start string) (_ string, err error) {
	directory, listingCount := strings.TrimPrefix(v.Path+"/", "/"), 0
	// findName returns the first name that starts with prefix, or "".
	findName := func(prefix string) string {
		if listingCount++; err != nil || listingCount > maxJumpListingCount {
			return ""
		}
		options := v.newListOptions()
		options.StartAfter = getPrecedingKey(directory + prefix)
		var rows []entryRow
		if rows, _, err = v.readRows(ctx, e, options, 1); len(rows) == 0 || !strings.HasPrefix(rows[0].GetKey(), directory+prefix) {
			return ""
		}
		return strings.TrimPrefix(rows[0].GetKey(), directory)
	}
	// searchCases extends prefix, with which some name starts, by each case of the first character of rest.
	var searchCases func(prefix, rest string) string
	searchCases = func(prefix, rest string) string {
		character, size := utf8.DecodeRuneInString(rest)
		for variant := character; rest != ""; {
			name := findName(prefix + string(variant))
			if name != "" && !strings.HasPrefix(strings.ToLower(name), strings.ToLower(start)) {
				name = searchCases(prefix+string(variant), rest[size:])
			}
			if variant = unicode.SimpleFold(variant); name != "" || variant == character {
				return name
			}
		}
		return ""
	}
	if findName(start) == "" {
		if name := searchCases("", start); name != "" {
			return directory + name, nil
		}
	}
	return directory + start, err
}
