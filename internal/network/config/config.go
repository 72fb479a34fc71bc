// Package config reads and writes the TOML files of nodes and profiles. An unknown key, a bad
// value or a newer format is an errcode.Invalid error that names the file, the key and the value.
package config

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/statedir"
)

// FormatVersion is the value of the key "version" in the files that this build writes.
const FormatVersion = 1

// ReadFile decodes the file at path into the struct that destination points to.
func ReadFile(path string, destination any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return errcode.New(errcode.Invalid, "read configuration: %w", err)
	}
	// Windows editors add a byte order mark, or write UTF-16.
	if data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data); err != nil {
		return errcode.New(errcode.Invalid, "%s: %w", path, err)
	}
	var header struct{ Version int }
	if toml.Unmarshal(data, &header) == nil && header.Version > FormatVersion {
		return NewKeyError(path, "version", header.Version, fmt.Errorf("this build of fedstore reads at most version %d", FormatVersion))
	}
	err = toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(destination)
	var unknownKeys *toml.StrictMissingError
	var decodeError *toml.DecodeError
	switch {
	case err == nil:
		return nil
	case errors.As(err, &unknownKeys):
		line, _ := unknownKeys.Errors[0].Position()
		return errcode.New(errcode.Invalid, "%s:%d: unknown key %q", path, line, strings.Join(unknownKeys.Errors[0].Key(), "."))
	case errors.As(err, &decodeError):
		line, _ := decodeError.Position()
		lines := strings.Split(string(data), "\n")
		return errcode.New(errcode.Invalid, "%s:%d: %.200q: %w", path, line, lines[min(max(line, 1), len(lines))-1], err)
	default:
		return errcode.New(errcode.Invalid, "%s: %w", path, err)
	}
}

// WriteFile atomically replaces the file at path with the encoding of a struct. Only the owner can
// read a new file, since a proxy URL may hold a password.
func WriteFile(path string, value any) error {
	data, err := toml.Marshal(value)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	if err := statedir.RewriteFile(path, data); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return statedir.WriteFile(path, data)
}

// NewKeyError returns the error for a bad value of key in the file at path.
func NewKeyError(path, key string, value any, cause error) error {
	if _, isNumber := value.(int); isNumber {
		return errcode.New(errcode.Invalid, "%s: %s = %d: %w", path, key, value, cause)
	}
	return errcode.New(errcode.Invalid, "%s: %s = %q: %w", path, key, value, cause)
}
