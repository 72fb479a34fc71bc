package command

import (
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var leadingZerosPattern = regexp.MustCompile(`^([+-]?)0+(\d)`)

// decimalValue keeps an integer flag from reading a number with leading zeros as octal.
type decimalValue struct{ pflag.Value }

func (v decimalValue) Set(text string) error {
	return v.Value.Set(leadingZerosPattern.ReplaceAllString(strings.TrimSpace(text), "$1$2"))
}

// UseDecimalIntegers makes the integer flags of parent and its subcommands read 010 as ten.
func UseDecimalIntegers(parent *cobra.Command) {
	parent.Flags().VisitAll(func(flag *pflag.Flag) {
		if strings.HasPrefix(strings.TrimPrefix(flag.Value.Type(), "u"), "int") {
			flag.Value = decimalValue{flag.Value}
		}
	})
	for _, child := range parent.Commands() {
		UseDecimalIntegers(child)
	}
}
