package setup

import (
	"fmt"
	"strconv"
)

const linkRateUsage = "rate of the site's link to other sites, in Mbit/s each way; placement keeps large stripes off slow links (0: unknown)"

// linkRateFlag is a flag value that is given in Mbit/s and held in bytes per second.
type linkRateFlag uint64

func (f *linkRateFlag) Set(text string) error {
	megabits, err := strconv.ParseFloat(text, 64)
	if isValid := megabits == 0 || megabits >= 0.001 && megabits <= maxRepairMegabits; err != nil || !isValid {
		return fmt.Errorf("expected 0, or a number from 0.001 to %d", maxRepairMegabits)
	}
	*f = linkRateFlag(megabits * bytesPerMegabit)
	return nil
}

func (f *linkRateFlag) String() string { return fmt.Sprint(float64(*f) / bytesPerMegabit) }
func (*linkRateFlag) Type() string     { return "number" }
