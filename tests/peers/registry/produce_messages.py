"""Usage: produce_messages.py BROKERS REGISTRY_URL TOPIC avro|protobuf

Produces payments with Confluent's serializers. The Avro schema evolves after the first message.
It runs in build/serializers."""

import datetime
import decimal
import json
import sys

from confluent_kafka import Producer
from confluent_kafka.schema_registry import SchemaRegistryClient
from confluent_kafka.schema_registry.avro import AvroSerializer
from confluent_kafka.schema_registry.protobuf import ProtobufSerializer
from confluent_kafka.serialization import MessageField, SerializationContext
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory, timestamp_pb2

PAYMENT_TIME = datetime.datetime(2026, 3, 1, 10, 15, 0, 250999, datetime.timezone.utc)
AVRO_FIELDS = [
    {"name": "merchant", "type": "long"},
    {"name": "at", "type": {"type": "long", "logicalType": "timestamp-micros"}},
    {
        "name": "amount",
        "type": {"type": "bytes", "logicalType": "decimal", "precision": 12, "scale": 2},
    },
]


def serialize_avro(registry: SchemaRegistryClient, topic: str) -> list[tuple[bytes, bytes]]:
    key = AvroSerializer(registry, '"string"')("c-9", SerializationContext(topic, MessageField.KEY))
    context = SerializationContext(topic, MessageField.VALUE)
    note_field = {"name": "note", "type": ["null", "string"], "default": None}
    messages = []
    for merchant, fields in enumerate([AVRO_FIELDS, [note_field, *AVRO_FIELDS]], 1):
        schema = json.dumps({"type": "record", "name": "Payment", "fields": fields})
        payment = {"merchant": merchant, "at": PAYMENT_TIME, "note": "new"}
        payment["amount"] = decimal.Decimal("-129.50")
        messages.append((key, AvroSerializer(registry, schema)(payment, context)))
    return messages


def serialize_protobuf(registry: SchemaRegistryClient, topic: str) -> list[tuple[bytes, bytes]]:
    field = descriptor_pb2.FieldDescriptorProto
    file = descriptor_pb2.FileDescriptorProto(
        name="payment.proto", syntax="proto3", dependency=[timestamp_pb2.DESCRIPTOR.name]
    )
    file.message_type.add(name="Other")
    fields = file.message_type.add(name="Payment").field
    fields.add(name="merchant", number=1, type=field.TYPE_INT64)
    fields.add(name="at", number=2, type=field.TYPE_MESSAGE, type_name=".google.protobuf.Timestamp")
    fields.add(name="amount", number=3, type=field.TYPE_DOUBLE)
    fields.add(name="note", number=4, type=field.TYPE_STRING)
    descriptor = descriptor_pool.Default().AddSerializedFile(file.SerializeToString())
    payment_class = message_factory.GetMessageClass(descriptor.message_types_by_name["Payment"])
    serialize = ProtobufSerializer(payment_class, registry)
    context = SerializationContext(topic, MessageField.VALUE)
    payments = [
        payment_class(merchant=merchant, at=PAYMENT_TIME, amount=-129.5, note=note)
        for merchant, note in [(1, ""), (2, "new")]
    ]
    return [(b"c-9", serialize(payment, context)) for payment in payments]


def main() -> None:
    brokers, registry_url, topic, format_name = sys.argv[1:]
    serialize = serialize_avro if format_name == "avro" else serialize_protobuf
    producer = Producer({"bootstrap.servers": brokers})
    for key, value in serialize(SchemaRegistryClient({"url": registry_url}), topic):
        producer.produce(topic, value, key, headers={"x-type": "payment", "trace": b"\xff\x00"})
    assert producer.flush(60) == 0


if __name__ == "__main__":
    main()
