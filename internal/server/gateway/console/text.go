package console

import (
	"html/template"
	"net/url"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"github.com/fedstore/fedstore/internal/base/names"
)

var templateFunctions = template.FuncMap{
	"escapeText": escapeText, "escapeName": escapeName, "escapeLines": escapeLines, "formatBytes": humanize.IBytes,
	"formatTime": formatTime, "formatCount": formatCount, "formatFileCount": formatFileCount, "join": strings.Join, "formatInterval": formatInterval,
	"getPageURL": getPageURL, "encodeField": url.QueryEscape, "describeAction": describeAction,
}

// escapeText is names.EscapeText, but keeps the zero-width joiners and non-joiners that shape the letters around them.
func escapeText(text string) string {
	var escaped strings.Builder
	start := 0
	for index, character := range text {
		if character != '\u200c' && character != '\u200d' {
			continue
		}
		end := index + utf8.RuneLen(character)
		previous, _ := utf8.DecodeLastRuneInString(text[:index])
		next, _ := utf8.DecodeRuneInString(text[end:])
		if unicode.In(previous, joiningScripts...) && unicode.In(next, joiningScripts...) {
			escaped.WriteString(names.EscapeText(text[start:index]) + text[index:end])
			start = end
		}
	}
	return escaped.String() + names.EscapeText(text[start:])
}

// joiningScripts need joiners in ordinary spelling, as Unicode's UAX #31 lists.
var joiningScripts = []*unicode.RangeTable{
	unicode.Arabic, unicode.Syriac, unicode.Mongolian, unicode.Devanagari, unicode.Bengali, unicode.Gurmukhi, unicode.Gujarati,
	unicode.Oriya, unicode.Tamil, unicode.Telugu, unicode.Kannada, unicode.Malayalam, unicode.Sinhala, unicode.Khmer,
}

// escapeName also escapes backslashes, so that different names never look equal.
func escapeName(name string) string { return escapeText(strings.ReplaceAll(name, `\`, `\\`)) }

// escapeLines is escapeText for each line.
func escapeLines(text string) string {
	lines := strings.Split(text, "\n")
	for i, line := range lines {
		lines[i] = escapeText(line)
	}
	return strings.Join(lines, "\n")
}

func formatCount(count uint64) string { return humanize.Comma(int64(count)) }

func formatFileCount(count uint64) string {
	if count == 1 {
		return "1 file"
	}
	return formatCount(count) + " files"
}

// formatInterval omits the zero minutes and seconds of a time.Duration.
func formatInterval(interval time.Duration) string {
	return strings.Replace(strings.Replace(interval.String(), "m0s", "m", 1), "h0m", "h", 1)
}

// formatTime returns "" for the zero time.
func formatTime(moment time.Time) string {
	if moment.IsZero() {
		return ""
	}
	return moment.UTC().Format("2006-01-02 15:04 UTC")
}
