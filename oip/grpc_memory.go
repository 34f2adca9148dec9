package oip

import (
	"net/http"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "kestrel/oip/internal/inferencepb"
)

const (
	// fieldCost is more than the Go value of any one field takes, a message's struct included.
	fieldCost = 256
	// maxDecoded leaves room in MaxBodyMemory for the message itself, and for another part.
	maxDecoded = 2*MaxBody + 1<<20
)

// unmarshal decodes a message, once the memory for the result is reserved.
func unmarshal(b *body, message proto.Message) error {
	cost := decodedSize(message.ProtoReflect().Descriptor(), b.data)
	if cost > maxDecoded {
		return refuse(http.StatusRequestEntityTooLarge, "the message has too many fields or elements: send images in raw_input_contents")
	}
	if err := b.reserve(cost); err != nil {
		return err
	}
	if err := merge(message, b.data); err != nil {
		return badInput("the message is not a request of this call: %.200s", err)
	}
	return nil
}

// rawInputs is the field of a request that has its images.
var rawInputs = new(pb.Inference).ProtoReflect().Descriptor().Fields().ByName("raw_inputs")

// merge decodes one field at a time, so that raw images can stay in the request's memory. The decoder would copy them.
func merge(message proto.Message, wire []byte) error {
	call, isInference := message.(*pb.Inference)
	for len(wire) > 0 {
		number, kind, length := protowire.ConsumeField(wire)
		switch {
		case length < 0:
			return protowire.ParseError(length)
		case isInference && number == rawInputs.Number() && kind == protowire.BytesType:
			call.RawInputs = append(call.RawInputs, bytesOf(wire))
		default:
			if err := (proto.UnmarshalOptions{Merge: true, DiscardUnknown: true}).Unmarshal(wire[:length], message); err != nil {
				return err
			}
		}
		wire = wire[length:]
	}
	return nil
}

// bytesOf returns the value of the first field, which must be whole and have a length.
func bytesOf(wire []byte) []byte {
	_, _, tag := protowire.ConsumeTag(wire)
	value, _ := protowire.ConsumeBytes(wire[tag:])
	return value
}

// decodedSize bounds the memory that a message needs on its way to tensors: two bytes on the wire can become a whole struct.
// It stops at a fault, which the decoder then names.
func decodedSize(message protoreflect.MessageDescriptor, wire []byte) (size int) {
	for len(wire) > 0 && size <= maxDecoded {
		number, kind, length := protowire.ConsumeField(wire)
		if length < 0 {
			break
		}
		size += fieldCost
		if field := message.Fields().ByNumber(number); field != nil && field != rawInputs && kind == protowire.BytesType {
			size += valueSize(field, bytesOf(wire))
		}
		wire = wire[length:]
	}
	return size
}

// valueSize counts a list of numbers twice, since it is decoded and then copied into a tensor.
func valueSize(field protoreflect.FieldDescriptor, wire []byte) int {
	switch field.Kind() {
	case protoreflect.MessageKind:
		return decodedSize(field.Message(), wire)
	case protoreflect.BytesKind, protoreflect.StringKind:
		return len(wire)
	case protoreflect.FloatKind, protoreflect.DoubleKind, protoreflect.BoolKind:
		return 2 * len(wire)
	case protoreflect.Int32Kind, protoreflect.Uint32Kind:
		return 2 * 4 * len(wire)
	default:
		return 2 * 8 * len(wire)
	}
}
