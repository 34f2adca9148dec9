package oip

import (
	"net/http"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// fieldCost is more than the Go value of any one field takes, a message's struct included.
	fieldCost = 256
	// maxDecoded leaves room in MaxHeld for the message itself, and for another part.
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
	if err := (proto.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(b.data, message); err != nil {
		return badInput("the message is not a request of this call: %.200s", err)
	}
	return nil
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
		if field := message.Fields().ByNumber(number); field != nil && kind == protowire.BytesType {
			_, _, tag := protowire.ConsumeTag(wire)
			value, _ := protowire.ConsumeBytes(wire[tag:])
			size += valueSize(field, value)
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
