package console

import (
	"fmt"
	"strings"
	"time"
)

// The coordinates of a chart, which the style sheet stretches to its box.
const (
	chartWidth  = 300
	chartHeight = 100
)

// chart is one or more time series on a shared scale from zero.
type chart struct {
	// Lines holds the points attribute of an SVG polyline for each series.
	Lines []string
	// Maximum is the value at the top edge.
	Maximum float64
}

// getChartDuration returns the time that the width of a chart stands for.
func getChartDuration(samples []sample) time.Duration {
	return max(samples[len(samples)-1].time.Sub(samples[0].time), time.Minute)
}

// newChart plots getValues, which returns one value for each series, over at least one sample. The
// scale reaches at least minMaximum, so that noise stays flat.
func newChart(samples []sample, minMaximum float64, getValues func(sample) []float64) chart {
	result, end := chart{Maximum: minMaximum}, samples[len(samples)-1].time
	for _, current := range samples {
		for _, value := range getValues(current) {
			result.Maximum = max(result.Maximum, value)
		}
	}
	var lines []strings.Builder
	for _, current := range samples {
		values := getValues(current)
		if lines == nil && len(values) > 0 {
			lines = make([]strings.Builder, len(values))
		}
		x := chartWidth * (1 - end.Sub(current.time).Seconds()/getChartDuration(samples).Seconds())
		for i, value := range values {
			fmt.Fprintf(&lines[i], "%.1f,%.1f ", x, chartHeight*(1-value/result.Maximum))
		}
	}
	for i := range lines {
		result.Lines = append(result.Lines, lines[i].String())
	}
	return result
}
