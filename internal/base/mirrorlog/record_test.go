package mirrorlog

import (
	"bytes"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedstore/fedstore/internal/base/errcode"
)

var (
	testFormat   = Format{Magic: "test\n", Version: 1, MaxPayloadSize: 1 << 10}
	testPayloads = []string{"first", "2", "the third payload"}
)

func encodeFile(t testing.TB, payloads ...string) []byte {
	data := testFormat.GetHeader()
	for _, payload := range payloads {
		var err error
		data, err = testFormat.AppendRecord(data, []byte(payload))
		require.NoError(t, err)
	}
	return data
}

// readCopies stores one file with the given copies, and reads up to maxCount of its payloads.
func readCopies(t *testing.T, log *Log, maxCount int, copies ...[]byte) (payloads []string, _ error) {
	for diskIndex, data := range copies {
		require.NoError(t, os.MkdirAll(log.directories[diskIndex], 0o700))
		require.NoError(t, os.WriteFile(log.directories[diskIndex]+"/file", data, 0o600))
	}
	payloads = []string{}
	err := testFormat.ReadFile(log.ListFiles()[0], func(payload []byte) bool {
		payloads = append(payloads, string(payload))
		return len(payloads) < maxCount
	})
	return payloads, err
}

func TestEveryTruncationYieldsItsWholeRecords(t *testing.T) {
	log, data, recordCount := newTestLog(t), encodeFile(t, testPayloads...), 0
	for size := range len(data) + 1 {
		if size == len(encodeFile(t, testPayloads[:recordCount+1]...)) {
			recordCount++
		}
		actual, err := readCopies(t, log, len(testPayloads)+1, data[:size])
		require.NoError(t, err, "size %d", size)
		require.Equal(t, testPayloads[:recordCount], actual, "size %d", size)
	}
}

func TestDamageToOneCopyLosesAndRepeatsNoRecord(t *testing.T) {
	log, data, random := newTestLog(t), encodeFile(t, testPayloads...), rand.New(rand.NewPCG(1, 2))
	for bitIndex := range 8 * len(data) {
		copies, maxCount := [][]byte{slices.Clone(data), slices.Clone(data)}, 1+random.IntN(len(testPayloads)+1)
		copies[random.IntN(2)][bitIndex/8] ^= 1 << (bitIndex % 8)
		actual, err := readCopies(t, log, maxCount, copies...)
		require.NoError(t, err, "bit %d", bitIndex)
		require.Equal(t, testPayloads[:min(maxCount, len(testPayloads))], actual, "bit %d", bitIndex)
	}
}

func TestUnreadableSizesAreNotWritten(t *testing.T) {
	for _, size := range []int{0, testFormat.MaxPayloadSize + 1} {
		data, err := testFormat.AppendRecord([]byte("earlier"), make([]byte, size))
		require.Equal(t, errcode.Invalid, errcode.Get(err))
		require.Equal(t, "earlier", string(data))
	}
}

// FuzzReadRecords requires the yielded payloads to encode to a prefix of the input, and to all of it if
// there is no error.
func FuzzReadRecords(f *testing.F) {
	f.Add(encodeFile(f, testPayloads...))
	f.Add(encodeFile(f, string(make([]byte, testFormat.MaxPayloadSize))))
	f.Add(append(encodeFile(f, "a"), make([]byte, recordHeaderSize)...))
	f.Fuzz(func(t *testing.T, data []byte) {
		var payloads []string
		err := testFormat.readRecords(bytes.NewReader(data), func(payload []byte) bool {
			payloads = append(payloads, string(payload))
			return true
		})
		encoded := encodeFile(t, payloads...)
		require.Equal(t, bytes.Equal(encoded, data), err == nil, "error %v", err)
		require.True(t, len(payloads) == 0 || bytes.HasPrefix(data, encoded))
	})
}
