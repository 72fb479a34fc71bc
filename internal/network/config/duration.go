package config

import (
	"errors"
	"strconv"
	"strings"
	"time"
)

// Day is the unit "d" of ParseDuration.
const Day = 24 * time.Hour

// ParseDuration parses a positive duration, which may also be a number of days such as 30d.
func ParseDuration(text string) (time.Duration, error) {
	duration, err := time.ParseDuration(text)
	if days, found := strings.CutSuffix(text, "d"); found {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(days, 10, 16)
		duration = time.Duration(dayCount) * Day
	}
	if err != nil || duration <= 0 {
		return 0, errors.New("expected a positive duration such as 90s, 12h or 30d")
	}
	return duration, nil
}
