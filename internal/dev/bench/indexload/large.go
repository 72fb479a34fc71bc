package indexload

import (
	"cmp"
	"context"
	"time"
)

// measureLargeIndex is for an index that exceeds the memory. It times uniform keys in the core that
// has grown with the index, a restart, and then uniform and skewed keys.
func (l *Load) measureLargeIndex(ctx context.Context, c Case) (Result, error) {
	var result Result
	result.SetFigure("set_up_files_per_second", float64(l.countFiles())/l.setUpDuration.Seconds())
	if _, err := l.measurePopularity(ctx, c, "grown_uniform", true, &result); err != nil {
		return result, err
	}
	first := l.allSites[0].publishers[0]
	if err := l.measureStorage(ctx, first.name, len(first.versions), l.countFiles(), &result); err != nil {
		return result, err
	}
	uniform, err := l.measurePopularity(ctx, c, "uniform", true, &result)
	if err != nil {
		return result, err
	}
	if _, err := l.measurePopularity(ctx, c, "skewed", false, &result); err != nil {
		return result, err
	}
	start := time.Now()
	result.AddError(l.VerifyChanges(ctx))
	result.SetFigure("listed_files_per_second", float64(l.countFiles())/time.Since(start).Seconds())
	uniform.ErrorCount, uniform.FirstError, uniform.Figures = result.ErrorCount, result.FirstError, result.Figures
	return uniform, ctx.Err()
}

// measurePopularity runs the load after its warm-up, and adds its figures to total with the prefix label.
func (l *Load) measurePopularity(ctx context.Context, c Case, label string, isUniform bool, total *Result) (Result, error) {
	l.isUniform = isUniform
	total.AddResult(l.runForDuration(ctx, c.WarmUp))
	usage, err := l.beginUsage()
	if err != nil {
		return Result{}, err
	}
	measured := l.runForDuration(ctx, c.Duration)
	err = usage.addFigures(&measured)
	total.AddResult(Result{ErrorCount: measured.ErrorCount, FirstError: measured.FirstError})
	for name, value := range map[string]float64{
		"lookups_per_second": measured.LookupsPerSecond, "lookup_p50_ms": measured.LookupP50MS, "lookup_p99_ms": measured.LookupP99MS,
		"changes_per_second": measured.ChangesPerSecond, "change_p99_ms": measured.ChangeP99MS,
		"core_cpu_cores": measured.Figures["core_nodes_cpu_cores"], "core_peak_rss_mib": measured.Figures["core_peak_rss_mib"],
	} {
		total.SetFigure(label+"_"+name, value)
	}
	return measured, cmp.Or(err, ctx.Err())
}
