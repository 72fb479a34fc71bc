package researcher

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/client"
)

func TestNamePatternHasTheSyntaxOfAnExclusion(t *testing.T) {
	paths := []string{"_draft.csv", "a.csv", "runs/1/log", "runs/2/retry/log", "{x}"}
	for pattern, expected := range map[string][]string{
		"[!_]*.csv": paths[1:2], "[^_]*.csv": paths[1:2], "runs/**/log": paths[2:4], "runs/*/log": paths[2:3],
		"{x}": paths[4:],
	} {
		conditions := &filter{namePattern: pattern}
		require.NoError(t, conditions.validateConditions())
		isOmitted := func(path string) bool { return !conditions.matchesEntry(client.Entry{Path: path}) }
		require.Equal(t, expected, slices.DeleteFunc(slices.Clone(paths), isOmitted), pattern)
	}
}

func TestNamePatternDistinguishesInvalidBytes(t *testing.T) {
	prefixes := []string{"\xee", "\xef", "\ufffd", "\U0010ffee"}
	for _, pattern := range prefixes {
		for _, name := range prefixes {
			conditions := &filter{namePattern: pattern + "*"}
			require.Equal(t, pattern == name, conditions.matchesEntry(client.Entry{Path: name + ".csv"}), "%q, %q", pattern, name)
		}
	}
	require.True(t, (&filter{namePattern: "?[\xe0-\xef]"}).matchesEntry(client.Entry{Path: "\xff\xee"}))
}

func TestEveryMatchHasTheLiteralTextOfItsPattern(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawText := func(parts ...string) (text string) {
		for range 1 + random.IntN(4) {
			text += parts[random.IntN(len(parts))]
		}
		return text
	}
	matchCount := 0
	for range 200_000 {
		pattern := drawText("a", "b", "/", "*", "**", "?", "[ab]", "[!a]", "{a,b/}", "{,ab}", `\*`, `\a`, "é", "\xc3")
		path, conditions := drawText("a", "b", "/", "*", "é", "\xc3"), &filter{namePattern: pattern}
		if text := client.FindLiteralText(pattern); text != "" && conditions.matchesEntry(client.Entry{Path: path}) {
			require.Contains(t, path, text, "%q", pattern)
			matchCount++
		}
	}
	require.Greater(t, matchCount, 1000)
	require.Equal(t, ".csv", client.FindLiteralText("\u5927\ufa10.csv"), "NFC replaces U+FA10, which the name keeps")
	require.Equal(t, ".bam", client.FindLiteralText("r?n[0-9]*.bam"))
}
