package quantity

import (
	"errors"
	"math/big"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Day is the unit "d" of ParseDuration.
const Day = 24 * time.Hour

// year and its twelfth, the month, have their mean lengths, as in systemd.
const year = 365*Day + 6*time.Hour

var unitNames = map[time.Duration][]string{
	time.Nanosecond:  {"ns", "nsec"},
	time.Microsecond: {"us", "µs", "μs", "usec"},
	time.Millisecond: {"ms", "msec", "millisecond", "milliseconds"},
	time.Second:      {"s", "sec", "secs", "second", "seconds"},
	time.Minute:      {"m", "min", "mins", "minute", "minutes"},
	time.Hour:        {"h", "hr", "hrs", "hour", "hours"},
	Day:              {"d", "day", "days"},
	7 * Day:          {"w", "wk", "week", "weeks"},
	year / 12:        {"mo", "month", "months"},
	year:             {"y", "yr", "year", "years"},
}

var (
	termPattern = regexp.MustCompile(`^([\d.,]+) ?(\pL+),? ?`)
	// clockDurationPattern matches [D-]H:MM:SS, as ps and Slurm print it.
	clockDurationPattern = regexp.MustCompile(`(^\d+-|^| )(\d+):([0-5]\d):([0-5]\d(?:\.\d+)?)$`)
	isoDurationPattern   = regexp.MustCompile(`^P([\d.,YMWD]*)(?:T([\d.,HMS]+))?$`)
)

// rewriteAsTerms turns the ISO 8601 and H:MM:SS forms into numbers with units.
func rewriteAsTerms(text string) string {
	if match := isoDurationPattern.FindStringSubmatch(text); match != nil {
		return strings.ReplaceAll(match[1], "M", "mo") + strings.ReplaceAll(match[2], "M", "min")
	}
	if match := clockDurationPattern.FindStringSubmatch(text); match != nil {
		days := strings.Replace(match[1], "-", "d", 1)
		return strings.TrimSuffix(text, match[0]) + days + match[2] + "h" + match[3] + "m" + match[4] + "s"
	}
	return text
}

func findUnit(name string) time.Duration {
	for unit, names := range unitNames {
		if slices.Contains(names, strings.ToLower(name)) {
			return unit
		}
	}
	return 0
}

// ParseDuration parses a positive duration such as 90s, 1h 30min, 2 weeks, 1-12:00:00 or P30D.
func ParseDuration(text string) (time.Duration, error) {
	syntaxErr := errors.New("expected a positive duration such as 90s, 12h, 30d or 2 weeks")
	total := new(big.Rat)
	for rest := rewriteAsTerms(strings.TrimPrefix(normalizeSpaces(text), "+")); rest != ""; {
		match := termPattern.FindStringSubmatch(rest)
		if match == nil || findUnit(match[2]) == 0 {
			return 0, syntaxErr
		}
		if match[2] == "M" {
			return 0, errors.New("the unit M is ambiguous; write min or months")
		}
		number, err := parseNumber(match[1])
		if err != nil {
			return 0, err
		}
		total.Add(total, number.Mul(number, big.NewRat(int64(findUnit(match[2])), 1)))
		rest = rest[len(match[0]):]
	}
	nanoseconds, fits := roundDown(total)
	if !fits {
		return 0, errors.New("the duration is out of range, expected at most 292 years")
	}
	if nanoseconds == 0 {
		return 0, syntaxErr
	}
	return time.Duration(nanoseconds), nil
}
