package command

import (
	"errors"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/fedstore/fedstore/internal/base/quantity"
)

// duration is a flag value that holds a positive duration.
type duration time.Duration

// AddDurationFlag defines a flag that stores a positive duration in value.
func AddDurationFlag(flags *pflag.FlagSet, value *time.Duration, name string, defaultValue time.Duration, usage string) {
	*value = defaultValue
	flags.Var((*duration)(value), name, usage)
}

func (d *duration) Set(text string) error {
	parsed, err := quantity.ParseDuration(text)
	*d = duration(parsed)
	return err
}

func (d *duration) String() string {
	switch value := time.Duration(*d); {
	case value == 0:
		return "0"
	case value%quantity.Day == 0:
		return strconv.Itoa(int(value/quantity.Day)) + "d"
	default:
		return value.String()
	}
}

func (*duration) Type() string { return "duration" }

// FileTime is a flag value that holds any time of quantity.ParseTime, local unless it has a zone.
type FileTime struct{ Time }

// Set implements pflag.Value.
func (t *FileTime) Set(text string) error {
	parsed, err := quantity.ParseTime(text, time.Now())
	t.Time = Time(parsed)
	return err
}

// Time is FileTime for a value that is sent in nanoseconds since 1970.
type Time time.Time

// Set implements pflag.Value.
func (t *Time) Set(text string) error {
	parsed, err := quantity.ParseTime(text, time.Now())
	if err != nil {
		return err
	}
	return t.SetTime(parsed)
}

// SetTime refuses a value that nanoseconds since 1970 cannot represent.
func (t *Time) SetTime(value time.Time) error {
	if !time.Unix(0, value.UnixNano()).Equal(value) {
		return errors.New("the time is out of range, expected the years 1678 to 2261")
	}
	*t = Time(value)
	return nil
}

func (t *Time) String() string { return FormatTime(time.Time(*t)) }

// Type implements pflag.Value.
func (*Time) Type() string { return "time" }

// FormatTime returns RFC 3339 in UTC, or "" for the zero time.
func FormatTime(optional time.Time) string {
	if optional.IsZero() {
		return ""
	}
	return optional.UTC().Format(time.RFC3339Nano)
}
