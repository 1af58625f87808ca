<!-- The jars of the Neo4j that serves as a test oracle. Nothing of it is linked or distributed. -->
<project>
  <modelVersion>4.0.0</modelVersion>
  <groupId>epochgraph</groupId>
  <artifactId>neo4j-oracle</artifactId>
  <version>1</version>
  <dependencies>
    <dependency>
      <groupId>org.neo4j</groupId>
      <artifactId>neo4j</artifactId>
      <version>5.26.30</version>
    </dependency>
  </dependencies>
</project>
