# PROMISE-70: readiness missed outbound packet loss on a gateway that mostly receives

**Found by** a run of the tests on an overloaded machine: `test_gateway_that_loses_packets_is_not_ready` saw no failure in 60 s. It passed 119 repeats, also on two busy CPUs.
A gateway that serves no query while another ingests showed the weakness: with 10% of its packets dropped, `/readyz` failed in under a third of the samples in 4 of 8 runs of 20 s, and
first after up to 13 s. That this was the failed test's cause is likely, but not proven; its logs were gone.

**Cause.** The link counts as faulty if most active hosts are lossy. Since inbound loss is detected too (PROMISE-5), a host from which the gateway only receives is active, and counted as
healthy.

**Fix.** The hosts to which the gateway sends are also counted alone, and the worse share applies. In five such runs, `/readyz` then failed within 1.4 s, and in 93% of the samples or more.

**Test.** `PacketLossMeterTest.HostsThatOnlySendDoNotHideOutboundLoss`, and that cluster test. The unit test fails if the share of all hosts always applies. No test fails reliably if
`TcpNetwork::sample_packet_loss` omits the second count, since that needs real packet loss.

**Cost.** None.
