package command

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/fedstore/fedstore/internal/network/config"
)

// duration is a flag value that holds a positive duration, which may be a number of days such as 30d.
type duration time.Duration

// AddDurationFlag defines a flag that stores a positive duration in value.
func AddDurationFlag(flags *pflag.FlagSet, value *time.Duration, name string, defaultValue time.Duration, usage string) {
	*value = defaultValue
	flags.Var((*duration)(value), name, usage)
}

func (d *duration) Set(text string) error {
	parsed, err := config.ParseDuration(text)
	*d = duration(parsed)
	return err
}

func (d *duration) String() string {
	switch value := time.Duration(*d); {
	case value == 0:
		return "0"
	case value%config.Day == 0:
		return strconv.Itoa(int(value/config.Day)) + "d"
	default:
		return value.String()
	}
}

func (*duration) Type() string { return "duration" }

// Time is a flag value that holds an ISO 8601 date or time, local unless it has an offset.
type Time time.Time

// Set implements pflag.Value.
func (t *Time) Set(text string) error {
	for _, layout := range []string{time.RFC3339Nano, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if parsed, err := time.ParseInLocation(layout, strings.Replace(strings.TrimSpace(text), " ", "T", 1), time.Local); err == nil {
			*t = Time(parsed)
			return nil
		}
	}
	return errors.New("expected a date such as 2030-01-31, or a time such as 2030-01-31T12:00:00Z")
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
