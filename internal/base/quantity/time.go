package quantity

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

var errTimeSyntax = errors.New("expected a date such as 2030-01-31, a time such as 2030-01-31T12:00:00Z, " +
	"@SECONDS, or a duration with a direction such as \"2 weeks ago\" or +90d")

// The patterns apply to text in upper case with single spaces.
var (
	epochPattern   = regexp.MustCompile(`^@(-?)(\d+)([.,]\d+)?$`)
	basicPattern   = regexp.MustCompile(`^(\d{4})(\d\d)(\d\d)T(\d\d)(\d\d)(\d\d)`)
	isoPattern     = regexp.MustCompile(`^(\d{4}-\d\d-\d\d)T(\d\d)(:\d\d)?`)
	clockPattern   = regexp.MustCompile(` (\d\d?:\d\d)(:\d\d(?:[.,]\d+)?)?(?: ?([AP]M)\b)?`)
	offsetPattern  = regexp.MustCompile(`^([+-])(0\d|1[0-5])(?::?([0-5]\d))?$`)
	zonePattern    = regexp.MustCompile(`^(Z|UT|UTC|MSK|[A-Z]{2,4}T)$`)
	numericPattern = regexp.MustCompile(`^\d\d?[./-]\d\d?[./-](\d\d|\d{4})$`)
)

var dateLayouts = []string{
	"2006-1-2", "2006/1/2", "20060102", "Jan 2 2006", "January 2 2006", "2 Jan 2006", "2 January 2006", "2-Jan-2006",
}

// zoneHours has the offsets of common abbreviations with one meaning in the time zone database. CST, IST
// and PST have several.
var zoneHours = map[string]int{
	"Z": 0, "UT": 0, "UTC": 0, "GMT": 0, "WET": 0, "WEST": 1, "BST": 1, "CET": 1, "CEST": 2, "EET": 2, "EEST": 3,
	"MSK": 3, "JST": 9, "KST": 9, "AEST": 10, "AEDT": 11, "NZST": 12, "NZDT": 13,
	"EDT": -4, "EST": -5, "MDT": -6, "MST": -7, "PDT": -7, "HST": -10,
}

// ParseTime parses a time in the years 1 to 9999. now gives the base of a relative time, and the location of
// a time without a zone. A date stands for its first instant.
func ParseTime(text string, now time.Time) (parsed time.Time, err error) {
	text = normalizeSpaces(text)
	upper := strings.ToUpper(text)
	dayOffset, isDay := map[string]int{"YESTERDAY": -1, "TODAY": 0, "TOMORROW": 1}[upper]
	switch {
	case upper == "NOW":
		return now, nil
	case isDay:
		return resolveLocalDate(time.Date(now.Year(), now.Month(), now.Day()+dayOffset, 0, 0, 0, 0, time.UTC),
			now.Location()), nil
	case strings.HasPrefix(text, "@"):
		parsed, err = parseEpoch(text)
	case strings.HasPrefix(text, "+"), strings.HasPrefix(text, "in "):
		distance, err := ParseDuration(strings.TrimPrefix(text, "in "))
		return now.Add(distance), err
	case strings.HasPrefix(text, "-") != strings.HasSuffix(text, " ago"):
		distance, err := ParseDuration(strings.TrimPrefix(strings.TrimSuffix(text, " ago"), "-"))
		return now.Add(-distance), err
	default:
		parsed, err = parseCalendarTime(upper, now.Location())
	}
	// The zero time means that a flag is absent.
	if err == nil && (!parsed.After(time.Time{}) || parsed.UTC().Year() > 9999) {
		err = errors.New("the time is out of range, expected the years 1 to 9999")
	}
	return parsed, err
}

func parseEpoch(text string) (time.Time, error) {
	match := epochPattern.FindStringSubmatch(text)
	if match == nil {
		return time.Time{}, errTimeSyntax
	}
	seconds, _ := strconv.ParseInt(match[1]+match[2], 10, 48) // It saturates, far outside the range of ParseTime.
	fraction, err := time.ParseDuration(match[1] + "0" + strings.Replace(match[3], ",", ".", 1) + "s")
	return time.Unix(seconds, int64(fraction)), err
}

// calendarFields are the parts of a time, which tools print in different orders.
type calendarFields struct {
	date, weekday, offset, zone string
	// clock is nil for a date, and otherwise a match of clockPattern.
	clock []string
}

func splitCalendarFields(text string) (fields calendarFields) {
	text = basicPattern.ReplaceAllString(text, "$1-$2-${3}T$4:$5:$6")
	if match := isoPattern.FindStringSubmatch(text); match != nil {
		text = match[1] + " " + match[2] + (match[3] + ":00")[:3] + text[len(match[0]):]
	}
	if fields.clock = clockPattern.FindStringSubmatch(text); fields.clock != nil {
		text = strings.Replace(text, fields.clock[0], " ", 1)
	}
	var dateWords []string
	for word := range strings.FieldsSeq(strings.ReplaceAll(text, ",", " ")) {
		_, monthErr := time.Parse("Jan", word)
		_, shortWeekdayErr := time.Parse("Mon", word)
		_, weekdayErr := time.Parse("Monday", word)
		switch {
		case fields.weekday == "" && (shortWeekdayErr == nil || weekdayErr == nil):
			fields.weekday = word
		case fields.offset == "" && offsetPattern.MatchString(word):
			fields.offset = word
		case fields.zone == "" && monthErr != nil && (zonePattern.MatchString(word) || offsetPattern.MatchString(word)):
			// Go prints the offset and then the abbreviation, which some zones spell as a number.
			fields.zone = word
		default:
			dateWords = append(dateWords, word)
		}
	}
	fields.date = strings.Join(dateWords, " ")
	return fields
}

// parseWallClock returns the date and clock of f as if they were in UTC.
func (f calendarFields) parseWallClock() (time.Time, error) {
	if numericPattern.MatchString(f.date) {
		return time.Time{}, errors.New("the order of day and month is ambiguous; write a date such as 2030-01-31")
	}
	clockLayout, clock := "", ""
	if f.clock != nil {
		clockLayout, clock = " 15:04:05", " "+f.clock[1]+f.clock[2]
		if f.clock[2] == "" {
			clock += ":00"
		}
		if f.clock[3] != "" {
			clockLayout, clock = " 3:04:05 PM", clock+" "+f.clock[3]
		}
	}
	for _, layout := range dateLayouts {
		wall, err := time.Parse(layout+clockLayout, f.date+clock)
		if err != nil {
			continue
		}
		if !strings.HasPrefix(strings.ToUpper(wall.Weekday().String()), f.weekday) {
			return wall, fmt.Errorf("%s is a %s, which contradicts the weekday", wall.Format(time.DateOnly),
				wall.Weekday())
		}
		return wall, nil
	}
	return time.Time{}, errTimeSyntax
}

func parseCalendarTime(text string, local *time.Location) (time.Time, error) {
	fields := splitCalendarFields(text)
	wall, err := fields.parseWallClock()
	if err != nil {
		return wall, err
	}
	if match := offsetPattern.FindStringSubmatch(fields.offset); match != nil {
		offset, err := time.ParseDuration(match[1] + match[2] + "h0" + match[3] + "m")
		return wall.Add(-offset), err
	}
	instants := findLocalInstants(wall, local)
	if fields.zone != "" {
		hasZone := func(instant time.Time) bool { return strings.EqualFold(instant.Format("MST"), fields.zone) }
		if i := slices.IndexFunc(instants, hasZone); i >= 0 {
			return instants[i], nil
		}
		if hours, isKnown := zoneHours[fields.zone]; isKnown {
			return wall.Add(-time.Duration(hours) * time.Hour), nil
		}
		return wall, fmt.Errorf("the zone %s is ambiguous or unknown here; write an offset such as +01:00", fields.zone)
	}
	if fields.clock == nil {
		return resolveLocalDate(wall, local), nil
	}
	if len(instants) != 1 {
		return wall, errors.New("a clock change skips or repeats that local time; add an offset such as +01:00")
	}
	return instants[0], nil
}

// findLocalInstants returns the instants at which the clocks of local show wall, earliest first.
func findLocalInstants(wall time.Time, local *time.Location) (instants []time.Time) {
	for _, distance := range []time.Duration{-Day, Day} {
		_, offset := wall.Add(distance).In(local).Zone()
		instant := wall.Add(-time.Duration(offset) * time.Second).In(local)
		if _, actual := instant.Zone(); actual == offset && !slices.ContainsFunc(instants, instant.Equal) {
			instants = append(instants, instant)
		}
	}
	return instants
}

// resolveLocalDate returns the first instant in local of the day that begins at midnight in UTC.
func resolveLocalDate(midnight time.Time, local *time.Location) time.Time {
	if instants := findLocalInstants(midnight, local); len(instants) > 0 {
		return instants[0]
	}
	start, _ := midnight.Add(Day).In(local).ZoneBounds() // A clock change skips midnight.
	return start
}
