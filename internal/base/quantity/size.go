// Package quantity parses the sizes, durations and times of flags and configuration files. It accepts
// what standard tools print, and refuses what has several meanings. Its errors do not repeat the text.
package quantity

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
)

var (
	decimalPattern = regexp.MustCompile(`^(\d+([.,]\d+)?|\.\d+)$`)
	groupedPattern = regexp.MustCompile(`^[1-9]\d{0,2}(,\d{3})+(\.\d+)?$`)
	sizePattern    = regexp.MustCompile(`^([\d.,]+) ?([a-z]*)$`)
)

// normalizeSpaces trims text, and replaces each run of Unicode white space with one space.
func normalizeSpaces(text string) string { return strings.Join(strings.Fields(text), " ") }

// parseNumber parses a number with a decimal point, a decimal comma, or commas between thousands.
func parseNumber(text string) (*big.Rat, error) {
	isDecimal, isGrouped := decimalPattern.MatchString(text), groupedPattern.MatchString(text)
	asDecimal, asGrouped := strings.Replace(text, ",", ".", 1), strings.ReplaceAll(text, ",", "")
	if isDecimal && isGrouped {
		return nil, fmt.Errorf("%s is ambiguous; write %s or %s", text, asGrouped, asDecimal)
	}
	if isGrouped {
		asDecimal = asGrouped
	}
	if number, isValid := new(big.Rat).SetString(asDecimal); isValid && (isDecimal || isGrouped) {
		return number, nil
	}
	return nil, fmt.Errorf("%.40s is not a number", text)
}

// roundDown returns the integer part of number, and whether it fits.
func roundDown(number *big.Rat) (int64, bool) {
	integer := new(big.Int).Quo(number.Num(), number.Denom())
	return integer.Int64(), integer.IsInt64()
}

// ParseSize parses a number of bytes such as 4096, 1.5GB or 20 GiB. A unit without "i" is decimal.
func ParseSize(text string) (uint64, error) {
	syntaxErr := errors.New("expected a size such as 4096, 1.5GB or 20GiB")
	match := sizePattern.FindStringSubmatch(strings.ToLower(normalizeSpaces(text)))
	if match == nil {
		return 0, syntaxErr
	}
	unit, err := humanize.ParseBytes("1" + strings.NewReplacer("bytes", "b", "byte", "b").Replace(match[2]))
	if err != nil {
		return 0, syntaxErr
	}
	number, err := parseNumber(match[1])
	if err != nil {
		return 0, err
	}
	if unit == 1 && (strings.Contains(match[1], ".") || !number.IsInt()) {
		return 0, errors.New("a size with a fraction needs a unit, such as 1.5GB")
	}
	size, fits := roundDown(number.Mul(number, new(big.Rat).SetUint64(unit)))
	if !fits {
		return 0, errors.New("the size is out of range, expected less than 8EiB")
	}
	return uint64(size), nil
}
