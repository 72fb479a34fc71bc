package consensus

import "golang.org/x/sync/errgroup"

// pipelineDepth is the number of snapshot chunks that are compressed or decompressed at a time.
// One goroutine compresses about 400 Mbit/s of output.
const pipelineDepth = 6

// runPipeline passes each chunk that produce emits through transform, in parallel, and to consume,
// in order. produce runs on the calling goroutine, and its emit fails once a later stage has.
func runPipeline(produce func(emit func([]byte) error) error, transform func([]byte) ([]byte, error), consume func([]byte) error) error {
	type result struct {
		chunk []byte
		err   error
	}
	results, stopped := make(chan chan result, pipelineDepth), make(chan struct{})
	var consumer errgroup.Group
	consumer.Go(func() (err error) {
		defer close(stopped)
		for pending := range results {
			transformed := <-pending
			if err = transformed.err; err == nil {
				err = consume(transformed.chunk)
			}
			if err != nil {
				break
			}
		}
		return err
	})
	produceErr := produce(func(chunk []byte) error {
		pending := make(chan result, 1)
		select {
		case results <- pending:
		case <-stopped:
			return errStopped // replaced below by the cause
		}
		go func() {
			transformed, err := transform(chunk)
			pending <- result{transformed, err}
		}()
		return nil
	})
	close(results)
	if err := consumer.Wait(); err != nil {
		return err
	}
	return produceErr
}
