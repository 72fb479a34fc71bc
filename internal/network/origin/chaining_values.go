package origin

import (
	"bufio"
	"context"
	"io"

	"github.com/fedstore/fedstore/internal/base/errcode"
	"github.com/fedstore/fedstore/internal/base/pb"
	"github.com/fedstore/fedstore/internal/format/content"
)

// chainingValuesFormat replaces the version byte in the response to a request with lists_chaining_values. The
// chaining value of each block of the only run follows. A failure ends the response early.
const chainingValuesFormat = 0x80

func writeChainingValues(ctx context.Context, output io.Writer, run *pb.BlockRun, source content.Source, refusal *pb.Failure) error {
	if _, err := output.Write([]byte{chainingValuesFormat}); err != nil || refusal != nil {
		return err
	}
	reader, err := source.OpenFile(ctx, run.File)
	if err != nil {
		return err
	}
	defer reader.Close()
	writer := bufio.NewWriter(output)
	for blockIndex, endBlock := run.FirstBlock, run.FirstBlock+run.BlockCount; blockIndex < endBlock; {
		values, err := reader.ReadChainingValues(content.PageID{Index: blockIndex / content.PageWidth})
		if err != nil {
			return err
		}
		for _, value := range values[blockIndex%content.PageWidth:] {
			if blockIndex++; blockIndex <= endBlock {
				_, _ = writer.Write(value[:]) // Flush returns the error.
			}
		}
		if err := writer.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// ReadChainingValues decodes the response to a request with lists_chaining_values. Nothing has verified the values.
func ReadChainingValues(body io.Reader, request *pb.ReadOriginRequest, visit func(blockIndex uint64, value content.Hash) error) error {
	reader, run := bufio.NewReader(body), request.Runs[0]
	if format, err := reader.ReadByte(); err != nil {
		return err
	} else if format != chainingValuesFormat {
		return errcode.New(errcode.Other, "the agent cannot list chaining values; upgrade it")
	}
	for i := range run.BlockCount {
		var value content.Hash
		if _, err := io.ReadFull(reader, value[:]); err != nil {
			return err
		}
		if err := visit(run.FirstBlock+i, value); err != nil {
			return err
		}
	}
	return nil
}
