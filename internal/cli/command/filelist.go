package command

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/names"
)

const byteOrderMark = "\ufeff"

// AddFilesFromFlag defines --files-from, which stores its argument in listPath, and returns subcommand.
func AddFilesFromFlag(subcommand *cobra.Command, listPath *string) *cobra.Command {
	subcommand.Flags().StringVar(listPath, "files-from", "",
		"read paths from `FILE` (- for standard input), as ls and find print them or separated by NUL")
	return subcommand
}

// ReadOperands returns arguments followed by the entries of the file list at listPath, which is "" for
// none and "-" for standard input. An empty result is an error, so that it never selects everything.
func ReadOperands(arguments []string, listPath string) ([]string, error) {
	// It would name a whole collection or project, and comes from an unset shell variable.
	if slices.Contains(arguments, "") {
		return nil, errcode.New(errcode.Invalid, "a path argument is empty")
	}
	var list []byte
	var err error
	switch listPath {
	case "":
	case "-":
		list, err = io.ReadAll(os.Stdin)
	default:
		list, err = os.ReadFile(listPath)
	}
	if err == nil {
		arguments, err = appendListEntries(arguments, list)
	}
	if err != nil {
		return nil, fmt.Errorf("--files-from: %w", err)
	}
	if len(arguments) == 0 {
		return nil, errcode.New(errcode.Invalid, "no path is given, neither as an argument nor in --files-from")
	}
	return arguments, nil
}

// appendListEntries appends the entries of list. If it contains a NUL byte, that separates literal entries.
// Otherwise each line that is not blank is an entry, and one in double quotes is a Go string literal.
func appendListEntries(entries []string, list []byte) ([]string, error) {
	// Windows programs start a text file with a byte order mark. Without one, paths stay raw bytes.
	list, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), list)
	if err != nil {
		return nil, err
	}
	text, separator := string(list), "\n"
	if strings.Contains(text, "\x00") {
		listed := strings.FieldsFunc(text, func(character rune) bool { return character == 0 })
		return append(entries, listed...), checkLiteralEntries(listed)
	}
	if !strings.Contains(text, separator) {
		separator = "\r" // Spreadsheets on macOS end lines so.
	}
	for line := range strings.SplitSeq(text, separator) {
		// Each of several concatenated lists can have a byte order mark.
		line = strings.TrimPrefix(strings.TrimRight(line, "\r"), byteOrderMark)
		trimmed := strings.TrimSpace(line)
		if unquoted, err := strconv.Unquote(trimmed); err == nil && trimmed[0] == '"' {
			line, trimmed = unquoted, unquoted
		}
		if trimmed != "" {
			entries = append(entries, line)
		}
	}
	return entries, nil
}

// checkLiteralEntries refuses entries that are the characters of text in UTF-16 or UTF-32, because "/" and "."
// would select everything.
func checkLiteralEntries(entries []string) error {
	for i := 1; i < len(entries); i++ {
		if pair := entries[i-1] + entries[i]; len(pair) == 2 && strings.ContainsAny(pair, "/.\r\n") {
			return errcode.New(errcode.Invalid, "NUL bytes separate the characters %q and %q, as in UTF-16 without "+
				"a byte order mark; save the list as UTF-8", entries[i-1], entries[i])
		}
	}
	return nil
}

// QuotePath returns path as one printable line from which ReadOperands restores it. Only a path that is
// unprintable, blank or begins with a double quote changes, to a Go string literal.
func QuotePath(path string) string {
	if trimmed := strings.TrimSpace(path); trimmed == "" || trimmed[0] == '"' || names.EscapeText(path) != path {
		return strconv.QuoteToGraphic(path)
	}
	return path
}

// TerminatePath returns path as an entry of a NUL-separated list.
func TerminatePath(path string) string {
	for _, mark := range []string{byteOrderMark, "\xff\xfe", "\xfe\xff"} {
		if strings.HasPrefix(path, mark) || path == "\r" || path == "\n" {
			path = "./" + path // A reader would take these bytes for the encoding of the list.
		}
	}
	return path + "\x00"
}
