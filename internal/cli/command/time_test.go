package command

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestTimeFlag(t *testing.T) {
	noon := time.Date(2030, 1, 2, 12, 0, 0, 0, time.UTC)
	for text, expected := range map[string]time.Time{
		"2030-01-02T12:00:00Z": noon, "2030-01-02 13:00:00+01:00": noon, "2030-01-02T12:00Z": noon, "2030-01-02T12:00:00.5Z": noon.Add(time.Second / 2),
		"2030-01-02": time.Date(2030, 1, 2, 0, 0, 0, 0, time.Local), "2030-01-02 12:00": time.Date(2030, 1, 2, 12, 0, 0, 0, time.Local),
	} {
		var flag Time
		require.NoError(t, flag.Set(text))
		require.True(t, expected.Equal(time.Time(flag)), text)
	}
	for _, text := range []string{"", "01/02/2030", "2.1.2030", "2030-02-30", "30-01-02"} {
		require.ErrorContains(t, new(Time).Set(text), "such as 2030-01-31", text)
	}
}

func TestOnlyAFileTimeExceedsTheRangeOfNanoseconds(t *testing.T) {
	require.ErrorContains(t, new(Time).Set("2400-01-01"), "out of range")
	require.NoError(t, new(FileTime).Set("2400-01-01"))
}

func TestLifeTime(t *testing.T) {
	var flag duration
	require.NoError(t, flag.Set("30d"))
	require.Equal(t, 720*time.Hour, time.Duration(flag))
	for _, text := range []string{"0s", "-1h", "0d", "30", "999999d"} {
		require.Error(t, flag.Set(text), text)
	}
}
