package quantity

import (
	"fmt"
	"math"
	"testing"
	"time"
	_ "time/tzdata"

	"github.com/stretchr/testify/require"
)

func FuzzSize(f *testing.F) {
	for text, expected := range map[string]uint64{
		"4096": 4096, "010": 10, "1,5GB": 1.5e9, "1.5 gb": 1.5e9, " 20\u00a0GiB\r": 20 << 30, "10G": 1e10, "2Ki": 2048,
		"0":               0,
		"1,048,576 bytes": 1 << 20, "1,000.5kB": 1000500, "8.2MB": 8200000, "9007199254740993": 1<<53 + 1,
	} {
		actual, err := ParseSize(text)
		require.NoError(f, err, text)
		require.Equal(f, expected, actual, text)
		f.Add(text)
	}
	for text, expected := range map[string]string{
		"1,500GB": "write 1500 or 1.500", "1,5": "needs a unit", "1.000": "needs a unit", "1.000.000": "not a number",
		"1,50,0": "not a number", "8EiB": "out of range", "-1": "such as", "": "such as", "1e9": "such as",
		"5Gbit": "such as",
	} {
		_, err := ParseSize(text)
		require.ErrorContains(f, err, expected, text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if size, err := ParseSize(text); err == nil {
			require.LessOrEqual(t, size, uint64(math.MaxInt64))
			actual, err := ParseSize(fmt.Sprint(size))
			require.NoError(t, err)
			require.Equal(t, size, actual)
		}
	})
}

func FuzzDuration(f *testing.F) {
	for text, expected := range map[string]time.Duration{
		"90d": 90 * Day, "2 weeks": 14 * Day, "1.5d": 36 * time.Hour, "1,5 Hours": 90 * time.Minute,
		"1h 30min": 90 * time.Minute,
		"0m1.5s":   1500 * time.Millisecond, "1-12:00:00": 36 * time.Hour, "48:00:00": 2 * Day,
		"1 day, 12:00:00": 36 * time.Hour,
		"P1M":             year / 12, "P1DT1M": Day + time.Minute, "1 year, 2 days": year + 2*Day, "+5µs": 5 * time.Microsecond,
	} {
		actual, err := ParseDuration(text)
		require.NoError(f, err, text)
		require.Equal(f, expected, actual, text)
		f.Add(text)
	}
	for text, expected := range map[string]string{
		"1M": "ambiguous", "1,500s": "ambiguous", "999999d": "out of range", "200y 200y": "out of range",
		"30":    "such as",
		"12:30": "such as", "0s": "such as", "-1h": "such as", "": "such as", "P": "such as", "1h30": "such as",
		"1 fortnight": "such as", "1.5:00:00": "such as",
	} {
		_, err := ParseDuration(text)
		require.ErrorContains(f, err, expected, text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if duration, err := ParseDuration(text); err == nil {
			require.Positive(t, duration)
			actual, err := ParseDuration(duration.String())
			require.NoError(t, err)
			require.Equal(t, duration, actual)
		}
	})
}

func loadLocation(t testing.TB, name string) *time.Location {
	location, err := time.LoadLocation(name)
	require.NoError(t, err)
	return location
}

func FuzzTimeText(f *testing.F) {
	now := time.Date(2030, 1, 2, 13, 0, 0, 0, loadLocation(f, "Europe/Berlin"))
	for text, expected := range map[string]string{
		"2030-01-02": "2030-01-01T23:00:00Z", "today": "2030-01-01T23:00:00Z", "August 2, 2030": "2030-08-01T22:00:00Z",
		"2030/1/2 1:00 pm": "2030-01-02T12:00:00Z", "2030-01-02T13+01:00": "2030-01-02T12:00:00Z",
		"now":               "2030-01-02T12:00:00Z",
		"2030-01-02t12:00z": "2030-01-02T12:00:00Z", "Wed Jan  2 07:00:00 EST 2030": "2030-01-02T12:00:00Z",
		"2030-10-27 02:30 CEST": "2030-10-27T00:30:00Z", "2030-10-27 02:30 CET": "2030-10-27T01:30:00Z",
		"@-1.5": "1969-12-31T23:59:58.5Z", "2 weeks ago": "2029-12-19T12:00:00Z", "+1h": "2030-01-02T13:00:00Z",
		"2030-01-02T13:00:00,25+01:00": "2030-01-02T12:00:00.25Z",
	} {
		actual, err := ParseTime(text, now)
		require.NoError(f, err, text)
		require.Equal(f, expected, actual.UTC().Format(time.RFC3339Nano), text)
		f.Add(text)
	}
	for text, expected := range map[string]string{
		"01/02/2030": "ambiguous", "2.1.2030": "ambiguous", "30-01-02": "ambiguous",
		"2030-01-02 12:00 CST": "ambiguous",
		"2030-10-27 02:30":     "clock change", "2030-03-31 02:30": "clock change", "Thu 2030-01-02": "contradicts",
		"@1893585600000": "out of range", "@99999999999999999999": "out of range", "0001-01-01T00:00Z": "out of range",
		"2030-02-30": "such as", "": "such as", "90d": "direction", "Jan 2 12:00": "such as", "1893585600": "@SECONDS",
		"2030-01-02 25:00": "such as", "2030-01-02 12:00 +25:00": "such as", "2030-01-02 12:00 GMT+1": "such as",
		"-2d ago": "such as",
	} {
		_, err := ParseTime(text, now)
		require.ErrorContains(f, err, expected, text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := ParseTime(text, now); err == nil {
			actual, err := ParseTime(parsed.UTC().Format(time.RFC3339Nano), now)
			require.NoError(t, err)
			require.True(t, parsed.Equal(actual))
		}
	})
}

func FuzzTimeAsToolsPrintIt(f *testing.F) {
	layouts := map[string]string{
		"date": time.UnixDate, "date in en_US": "Mon Jan _2 03:04:05 PM MST 2006",
		"date in en_GB":      "Mon _2 Jan 15:04:05 MST 2006",
		"date of glibc 2.29": "Mon 02 Jan 2006 03:04:05 PM MST", "date -R": time.RFC1123Z,
		"date -Iseconds":  "2006-01-02T15:04:05-07:00",
		"date --rfc-3339": "2006-01-02 15:04:05-07:00", "stat": "2006-01-02 15:04:05.000000000 -0700",
		"git log": "Mon Jan 2 15:04:05 2006 -0700", "systemd": "Mon 2006-01-02 15:04:05 MST",
		"ISO 8601 basic": "20060102T150405Z0700",
		"Go":             "2006-01-02 15:04:05.999999999 -0700 MST",
	}
	var locations []*time.Location
	for _, name := range []string{"UTC", "Europe/Berlin", "America/Chicago", "Asia/Kolkata", "America/Santiago",
		"Asia/Kathmandu"} {
		locations = append(locations, loadLocation(f, name))
	}
	for i := range uint32(100) {
		f.Add(i * 42_949_673)
	}
	f.Fuzz(func(t *testing.T, seconds uint32) {
		for _, location := range locations {
			expected := time.Unix(int64(seconds), 0).In(location)
			for tool, layout := range layouts {
				actual, err := ParseTime(expected.Format(layout), expected)
				require.NoError(t, err, "%s: %s", tool, expected.Format(layout))
				require.True(t, expected.Equal(actual), "%s: %s gives %s", tool, expected.Format(layout), actual)
			}
		}
	})
}

func TestDateWithoutMidnightBeginsAtTheClockChange(t *testing.T) {
	actual, err := ParseTime("2023-09-03", time.Now().In(loadLocation(t, "America/Santiago")))
	require.NoError(t, err)
	require.Equal(t, "2023-09-03T01:00:00-03:00", actual.Format(time.RFC3339))
}
